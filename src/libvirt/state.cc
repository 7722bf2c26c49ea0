#include "libvirt/state.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "base/unescaped.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kVersion = "tenure1";
constexpr std::string_view kSharedWord = "shared";

bool is_plain(char letter) {
  const auto in = [letter](char first, char last) { return letter >= first && letter <= last; };
  // The first range is "-./" and the digits.
  return in('-', '9') || in('a', 'z') || in('A', 'Z') || letter == '_';
}

void append_escaped(std::string_view name, std::string& text) {
  for (;;) {
    const size_t plain = std::ranges::find_if_not(name, is_plain) - name.begin();
    text += name.substr(0, plain);
    if (plain == name.size()) return;
    text += fmt::format("%{:02X}", static_cast<uint8_t>(name[plain]));
    name.remove_prefix(plain + 1);
  }
}

std::optional<uint64_t> parse_number(std::string_view digits) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  return error == std::errc() && end == digits.end() ? std::optional(number) : std::nullopt;
}

bool parse_lease(std::string_view word, State& state) {
  const size_t equals = word.find('=');
  if (equals == 0 || equals == std::string_view::npos) return false;
  auto name = percent_decoded(word.substr(0, equals));
  const auto generation = parse_number(word.substr(equals + 1));
  if (generation <= 0 && word.substr(equals + 1) != kSharedWord) return false;
  if (!name || (!state.empty() && *name <= state.back().first)) return false;
  state.emplace_back(std::move(*name), generation.value_or(kShared));
  return true;
}

std::string_view next_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find(' '));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

}  // namespace

uint64_t generation_in(const State& state, const std::string& name) {
  const auto found = std::ranges::lower_bound(state, name, {}, &State::value_type::first);
  return found != state.end() && found->first == name ? found->second : 0;
}

std::string format_state(const State& state) {
  std::string text(kVersion);
  for (const auto& [name, generation] : state) {
    append_escaped(name, text += ' ');
    (text += '=') += generation == kShared ? std::string(kSharedWord) : std::to_string(generation);
  }
  return text;
}

Result<State> parse_state(std::string_view text) {
  State state;
  if (!text.empty() && next_word(text) != kVersion)
    return failure("the lock state is not Tenure's: both ends of a migration must use Tenure");
  while (!text.empty()) {
    if (!parse_lease(next_word(text), state)) return failure("the lock state is damaged");
  }
  return state;
}

}  // namespace tenure::libvirt
