#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenure {

// Refuses the words of a command line that were surely meant as an option, or as a part of one.
// CLI11 would take each for an operand, such as a lease's name, and the option would be lost.
Result<> check_words(const CLI::App& app, const std::vector<std::string>& words);

}  // namespace tenure
