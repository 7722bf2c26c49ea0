#include "libvirt/state.h"

#include <charconv>
#include <optional>

namespace tenure::libvirt {
namespace {

constexpr std::string_view kVersion = "tenure1";
constexpr std::string_view kPlain =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-./";

template <typename Number>
std::optional<Number> parse_number(std::string_view digits, int base) {
  Number number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
  return error == std::errc() && end == digits.end() ? std::optional(number) : std::nullopt;
}

std::optional<std::string> unescape(std::string_view text) {
  std::string name;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      name += text[i];
      continue;
    }
    const auto byte = parse_number<uint8_t>(text.substr(i + 1, 2), 16);
    if (!byte || i + 2 >= text.size()) return std::nullopt;
    name += static_cast<char>(*byte);
    i += 2;
  }
  return name;
}

bool parse_lease(std::string_view word, State& state) {
  const size_t equals = word.find('=');
  if (equals == 0 || equals == std::string_view::npos) return false;
  const auto name = unescape(word.substr(0, equals));
  const auto generation = parse_number<uint64_t>(word.substr(equals + 1), 10);
  return name && generation > 0 && state.emplace(*name, *generation).second;
}

std::string_view next_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find(' '));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

}  // namespace

std::string format_state(const State& state) {
  std::string text(kVersion);
  for (const auto& [name, generation] : state) {
    text += ' ';
    for (const char letter : name) {
      if (kPlain.find(letter) != std::string_view::npos) {
        text += letter;
      } else {
        text += fmt::format("%{:02X}", static_cast<uint8_t>(letter));
      }
    }
    text += '=' + std::to_string(generation);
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
