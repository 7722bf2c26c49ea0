#pragma once

// The lines that daemon, feeder and stand-in device exchange.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tenure {

// A word, then numbers, with one space before each.
struct Command {
  std::string verb;
  std::vector<int64_t> numbers;

  // The verb is empty if the line is malformed.
  static Command parse(std::string_view line);

  bool is(std::string_view name, size_t count) const {
    return verb == name && numbers.size() == count;
  }
};

// "ok", "ok NUMBER" or "error REASON". A bare "ok" reads as 0.
std::string format_answer(const Result<>& answer);
std::string format_answer(const Result<int64_t>& answer);
Result<int64_t> parse_answer(std::string_view line);

}  // namespace tenure
