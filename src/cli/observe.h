#pragma once

#include <string>

#include "tenure/client.h"

namespace tenure::cli {

// These print, and return the exit code.
int show_leader(const std::string& socket, const std::string& election,
                std::chrono::microseconds wait);
int watch_leader(const std::string& socket, const std::string& election);

}  // namespace tenure::cli
