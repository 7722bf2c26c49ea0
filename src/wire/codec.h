#pragma once

// A frame is a 4-byte little-endian length, then that many bytes: the message's type, and its
// fields as a MessagePack array.

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "wire/messages.h"

namespace tenure::wire {

// These append one frame.
void encode(const Request& request, std::string& out);
void encode(const Reply& reply, std::string& out);

// Cuts a stream of bytes into Requests or Replies.
template <typename Message>
class Decoder {
 public:
  void feed(std::string_view bytes) { buffer_.append(bytes); }
  size_t buffered() const { return buffer_.size(); }
  // Unset until a whole frame has come. After an error the stream is of no more use.
  Result<std::optional<Message>> next();

 private:
  std::string buffer_;
  size_t used_ = 0;
};

extern template class Decoder<Request>;
extern template class Decoder<Reply>;

}  // namespace tenure::wire
