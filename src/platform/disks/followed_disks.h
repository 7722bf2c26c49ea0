#pragma once

#include <string>
#include <vector>

namespace tenure {

// For a program that only reads the disks: where those of that list are now, by what is written on
// them. It is the same list if none has moved, or if that cannot be told.
std::vector<std::string> follow_disks(const std::vector<std::string>& listed);

}  // namespace tenure
