#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"

namespace tenure {

enum class Outlasts { kThisBoot, kAPowerLoss };

// A reader finds the old text or the new, and anybody may read it.
Result<> replace_file(const std::filesystem::path& path, std::string_view text, Outlasts outlasts);

}  // namespace tenure
