#pragma once

// `tenure disk remove` and `tenure disk add`. Each tells of its progress, and returns what to say
// at the end.

#include <string>

#include "tenure/types.h"

namespace tenure::cli {

Expected<std::string> remove_disk(const std::string& socket, uint32_t disk, bool keep_out);
Expected<std::string> add_disk(const std::string& socket, uint32_t disk);

}  // namespace tenure::cli
