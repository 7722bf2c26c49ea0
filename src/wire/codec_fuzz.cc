#include <cstdlib>

#include "wire/codec.h"

namespace {

// Whatever decodes must encode to something that decodes to the same.
template <typename Message>
void decode_all(std::string_view bytes) {
  tenure::wire::Decoder<Message> decoder;
  decoder.feed(bytes);
  for (auto message = decoder.next(); message && *message; message = decoder.next()) {
    std::string first;
    std::string second;
    tenure::wire::encode(**message, first);
    tenure::wire::Decoder<Message> again;
    again.feed(first);
    tenure::wire::encode(again.next().value().value(), second);
    if (first != second) std::abort();
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  decode_all<tenure::wire::Request>(bytes);
  decode_all<tenure::wire::Reply>(bytes);
  return 0;
}
