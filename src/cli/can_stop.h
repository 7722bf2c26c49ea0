#pragma once

#include <cstdint>
#include <string>

namespace tenure::cli {

// `tenure disk can-stop`. Prints the answer, and returns the exit code.
int can_stop(const std::string& socket, uint32_t disk);

}  // namespace tenure::cli
