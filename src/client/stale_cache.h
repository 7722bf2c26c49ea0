#pragma once

#include <string_view>

namespace tenure {

// Linux keeps a block device's cached pages for as long as anything has it open, whatever other
// hosts write meanwhile. This drops them, if `path` is a block device that the caller may read.
void drop_cache_of_device(std::string_view path);

}  // namespace tenure
