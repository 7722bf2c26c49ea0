#include "watchdog/messages.h"

#include <charconv>

namespace tenure {
namespace {

constexpr std::string_view kError = "error ";
// Thirty years of microseconds, and far from overflow.
constexpr int64_t kMostNumber = 1'000'000'000'000'000;

}  // namespace

Command Command::parse(std::string_view line) {
  Command command{.verb = std::string(line.substr(0, line.find(' ')))};
  const char* const end = line.data() + line.size();
  for (const char* at = line.data() + command.verb.size(); at != end;) {
    int64_t number = 0;
    const auto [next, error] = std::from_chars(at + 1, end, number);
    if (*at != ' ' || error != std::errc() || number < 0 || number > kMostNumber) return {};
    command.numbers.push_back(number);
    at = next;
  }
  return command;
}

std::string format_answer(const Result<>& answer) {
  return answer ? "ok" : fmt::format("{}{}", kError, answer.error());
}

std::string format_answer(const Result<int64_t>& answer) {
  return answer ? fmt::format("ok {}", *answer) : fmt::format("{}{}", kError, answer.error());
}

Result<int64_t> parse_answer(std::string_view line) {
  if (line.starts_with(kError)) return failure("{}", line.substr(kError.size()));
  const Command answer = Command::parse(line);
  if (answer.is("ok", 0)) return 0;
  if (answer.is("ok", 1)) return answer.numbers[0];
  return failure("the answer makes no sense: is this the right socket?");
}

}  // namespace tenure
