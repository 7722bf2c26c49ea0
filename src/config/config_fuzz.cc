#include "config/config.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto config = tenure::parse_config({reinterpret_cast<const char*>(data), size}, "f");
  if (!config && !config.error().starts_with("f:")) __builtin_trap();
  return 0;
}
