#pragma once

#include <memory>

#include "images/location.h"

namespace tenure {

// A file with no handle goes by its inode's number. If it were deleted while it is held, a new file
// could get that number, and would be busy. This keeps it open for as long as the result lasts.
//
// Null if it needs no keeping, or cannot be read. It blocks if the file's server is down.
std::shared_ptr<void> keep_inode_of(const Location& image);

}  // namespace tenure
