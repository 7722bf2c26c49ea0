#include "lab/os/channel.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace tenure::lab {

void Channel::listen(std::function<void(std::string_view)> on_line, std::function<void()> on_end) {
  on_line_ = std::move(on_line);
  on_end_ = std::move(on_end);
  read_line();
}

void Channel::read_line() {
  asio::async_read_until(stream_, asio::dynamic_buffer(received_, kMaxLineBytes), '\n',
                         [this, self = shared_from_this()](std::error_code error, size_t) {
                           if (error) {
                             on_line_ = nullptr;
                             return std::exchange(on_end_, nullptr)();
                           }
                           size_t start = 0;
                           for (size_t end;
                                (end = received_.find('\n', start)) != std::string::npos;) {
                             on_line_(std::string_view(received_).substr(start, end - start));
                             start = end + 1;
                           }
                           received_.erase(0, start);
                           read_line();
                         });
}

void Channel::send(std::string_view line) {
  queued_.append(line).push_back('\n');
  if (sending_.empty()) write_queue();
}

void Channel::write_queue() {
  sending_.swap(queued_);
  asio::async_write(stream_, asio::buffer(sending_),
                    [this, self = shared_from_this()](std::error_code, size_t) {
                      sending_.clear();
                      if (!queued_.empty()) write_queue();
                    });
}

void Channel::hang_up() { shutdown(stream_.native_handle(), SHUT_WR); }

std::pair<FileDescriptor, FileDescriptor> socket_pair() {
  std::array<int, 2> fds{};
  or_throw(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, fds.data()), "make a socket pair");
  return {FileDescriptor(fds[0]), FileDescriptor(fds[1])};
}

std::pair<FileDescriptor, FileDescriptor> make_pipe() {
  std::array<int, 2> fds{};
  or_throw(pipe2(fds.data(), O_CLOEXEC), "make a pipe");
  return {FileDescriptor(fds[0]), FileDescriptor(fds[1])};
}

std::string socket_path_for_others(const std::filesystem::path& relative) {
  std::string plain = absolute(relative);
  if (plain.size() < sizeof(sockaddr_un::sun_path)) return plain;
  return "/proc" / std::filesystem::path(std::to_string(getpid())) / "cwd" / relative;
}

}  // namespace tenure::lab
