#include "judge/files/json_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "judge/files/json_text.h"

namespace tenure::judge {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMostShown = 60;

std::string shown(Element value) {
  std::string text = simdjson::minify(value);
  if (text.size() <= kMostShown) return text;
  return value.is_string() ? "a long string" : value.is_array() ? "a list" : "an object";
}

}  // namespace

Fields::Fields(simdjson::dom::object object) {
  members_.reserve(object.size());
  for (auto [key, value] : object) members_.push_back({key, value});
}

std::optional<Element> Fields::take(std::string_view key) {
  std::optional<Element> found;
  for (Member& member : members_) {
    if (member.key != key) continue;
    if (found) fail("\"{}\" is given twice", key);
    member.taken = true;
    found = member.value;
  }
  return found && !found->is_null() ? found : std::nullopt;
}

std::optional<Element> Fields::take_required(std::string_view key) {
  auto value = take(key);
  if (!value && ok()) {
    fail("\"{}\" is missing", key);
    problem_is_absence_ = true;
  }
  return value;
}

void Fields::convert(std::string_view key, Element value, bool& into) {
  if (value.get(into)) expected(key, "true or false", value);
}

void Fields::convert(std::string_view key, Element value, double& into) {
  if (value.get(into)) expected(key, "a number", value);
}

void Fields::convert(std::string_view key, Element value, Duration& into) {
  double seconds = 0;
  if (value.get(seconds)) return expected(key, "a number of seconds", value);
  if (std::abs(seconds) > kMostSeconds) return expected(key, "at most a billion seconds", value);
  into = from_seconds(seconds);
}

void Fields::convert(std::string_view key, Element value, std::string& into) {
  std::string_view text;
  if (value.get(text)) return expected(key, "a string", value);
  into = text;
}

uint64_t Fields::whole_number(std::string_view key, Element value, uint64_t most) {
  constexpr double kExactInDouble = 0x1p53;
  uint64_t whole = 0;
  if (value.get(whole)) {
    double real = 0;  // Some tools write 3 as 3.0.
    if (value.get(real) || real < 0 || real > kExactInDouble || real != std::floor(real)) {
      expected(key, "a whole number, 0 or more", value);
      return 0;
    }
    whole = static_cast<uint64_t>(real);
  }
  if (whole > most) expected(key, fmt::format("at most {}", most), value);
  return std::min(whole, most);
}

size_t Fields::choice(std::string_view key, Element value,
                      std::span<const std::string_view> choices) {
  std::string_view text;
  if (!value.get(text) && !text.empty()) {
    auto found = std::ranges::find(choices, text);
    if (found != choices.end()) return found - choices.begin();
  }
  auto listed = choices.subspan(choices.front().empty() ? 1 : 0);
  fail("unknown \"{}\" {}: use one of {}", key, shown(value), fmt::join(listed, ", "));
  return 0;
}

void Fields::nested(std::string_view key, Element value, const std::function<void(Fields&)>& read) {
  simdjson::dom::object object;
  if (value.get(object)) return expected(key, "an object", value);
  Fields inner(object);
  read(inner);
  inner.refuse_the_rest("it");
  if (!inner.ok()) fail("in \"{}\": {}", key, inner.problem());
}

void Fields::refuse_the_rest(std::string_view owner) {
  auto extra = std::ranges::find(members_, false, &Member::taken);
  if (extra == members_.end() || !(ok() || problem_is_absence_)) return;
  problem_ = fmt::format("{} takes no field {}{}{}", owner, quote(extra->key.substr(0, kMostShown)),
                         ok() ? "" : ", and ", problem_);
}

void Fields::expected(std::string_view key, std::string_view kind, Element found) {
  if (ok()) fail("\"{}\" must be {}, not {}", key, kind, shown(found));
}

Result<> for_each_line(std::istream& in, const std::function<void(Line, Fields&)>& read) {
  simdjson::dom::parser parser;
  std::string text;
  for (Line line = 1; std::getline(in, text); ++line) {
    if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;

    Element root;
    if (auto error = parser.parse(text).get(root)) {
      return failure("line {}: not one JSON value: {}", line, simdjson::error_message(error));
    }
    simdjson::dom::object object;
    if (root.get(object)) return failure("line {}: not a JSON object", line);
    Fields fields(object);
    read(line, fields);
    if (!fields.ok()) return failure("line {}: {}", line, fields.problem());
  }
  if (in.bad()) return failure("{}", std::strerror(errno));
  return {};
}

}  // namespace tenure::judge
