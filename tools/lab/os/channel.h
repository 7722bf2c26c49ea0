#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "lab/os/or_throw.h"
#include "platform/file_descriptor.h"

namespace tenure::lab {

// Lines of text over a socket or a pipe. Sending never blocks, so a frozen peer stops nobody.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  static constexpr size_t kMaxLineBytes = 256 << 20;

  Channel(asio::io_context& io, FileDescriptor fd) : stream_(io, fd.release()) {}

  // `on_end` runs once, after the last line. The channel keeps itself alive until then.
  void listen(std::function<void(std::string_view)> on_line, std::function<void()> on_end);
  // Adds the newline. Lines for a peer that has gone are dropped.
  void send(std::string_view line);
  // The peer reads the end of the stream, and can still send.
  void hang_up();

 private:
  void read_line();
  void write_queue();

  asio::posix::stream_descriptor stream_;
  std::function<void(std::string_view)> on_line_;
  std::function<void()> on_end_;
  std::string received_;
  std::string queued_;
  std::string sending_;
};

// Two connected stream sockets.
std::pair<FileDescriptor, FileDescriptor> socket_pair();
// The end to read from, and the end to write to.
std::pair<FileDescriptor, FileDescriptor> make_pipe();

// A path by which any process can reach a socket under our current folder, however deep that is.
std::string socket_path_for_others(const std::filesystem::path& relative);

}  // namespace tenure::lab
