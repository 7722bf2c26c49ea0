#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "platform/file_descriptor.h"
#include "wire/codec.h"

namespace tenure {

// The client's end of the socket. It never blocks.
class Channel {
 public:
  Result<> open(const std::string& path);

  // Readable when receive() has work, which includes sending what did not fit earlier.
  int fd() const { return epoll_.get(); }

  // Fails only if the request is too large. A broken socket shows in receive().
  Result<> send(const wire::Request& request);
  // Unset when nothing more has come.
  Result<std::optional<wire::Reply>> receive();

 private:
  void flush();

  FileDescriptor socket_;
  FileDescriptor epoll_;
  std::string output_;
  size_t sent_ = 0;
  bool watching_output_ = false;
  wire::Decoder<wire::Reply> input_;
};

}  // namespace tenure
