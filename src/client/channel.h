#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "wire/codec.h"

namespace tenure {

// The client's end of the socket. It never blocks.
class Channel {
 public:
  Channel() = default;
  Channel(const Channel&) = delete;
  ~Channel();

  Result<> open(const std::string& path);

  // Readable when receive() has work, which includes sending what did not fit earlier.
  int fd() const { return epoll_; }

  // Fails only if the request is too large. A broken socket shows in receive().
  Result<> send(const wire::Request& request);
  // Unset when nothing more has come.
  Result<std::optional<wire::Reply>> receive();

 private:
  void flush();

  int socket_ = -1;
  int epoll_ = -1;
  std::string output_;
  size_t sent_ = 0;
  bool watching_output_ = false;
  wire::Decoder<wire::Reply> input_;
};

}  // namespace tenure
