#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tenure {

// For a program that only reads the disks: where those of that list are now, by what is written on
// them. It is the same list if none has moved, or if that cannot be told. `host_name` is as in
// Config.
std::vector<std::string> follow_disks(const std::vector<std::string>& listed,
                                      const std::optional<std::string>& host_name);

}  // namespace tenure
