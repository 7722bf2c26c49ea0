#include <cstdlib>

#include "disk/control/command.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tenure::disk;
  const auto line = parse_command({reinterpret_cast<const char*>(data), size}).map(format_command);
  if (line && parse_command(*line).map(format_command) != line) std::abort();
  return 0;
}
