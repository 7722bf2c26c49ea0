#pragma once

#include <optional>
#include <span>
#include <string>

namespace tenure::cli {

// The words, such as "systemctl start", by which a command is known only to ask another process to
// do its work. It looks behind sudo and the like, and into `sh -c` with one plain command, but not
// into scripts.
std::optional<std::string> service_asked_by(std::span<const std::string> words);

}  // namespace tenure::cli
