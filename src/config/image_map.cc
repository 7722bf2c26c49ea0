#include "config/image_map.h"

#include <fnmatch.h>

#include <algorithm>
#include <clocale>
#include <set>
#include <vector>

#include "config/typing.h"

namespace tenure {
namespace {

constexpr size_t kMostWideCharacters = 63;

using Alphabet = std::set<std::string_view>;

std::vector<std::string_view> characters_of(std::string_view text) {
  std::vector<std::string_view> characters;
  while (!text.empty()) {
    size_t bytes = 1;
    while (bytes < text.size() && (text[bytes] & 0xc0) == 0x80) ++bytes;
    characters.push_back(text.substr(0, bytes));
    text.remove_prefix(bytes);
  }
  return characters;
}

bool is_ascii(std::string_view character) {
  return character.size() == 1 && (character[0] & 0x80) == 0;
}

Alphabet wide_characters_of(std::string_view pattern) {
  Alphabet wide;
  for (const std::string_view character : characters_of(pattern)) {
    if (!is_ascii(character)) wide.insert(character);
  }
  return wide;
}

// One byte for each character, which compares with the alphabet's as the character does.
std::string narrowed(std::string_view text, const Alphabet& alphabet) {
  std::string bytes;
  for (const std::string_view character : characters_of(text)) {
    const auto rank = std::distance(alphabet.begin(), alphabet.lower_bound(character));
    const auto code = static_cast<char>(0x80 + 2 * rank + (alphabet.contains(character) ? 1 : 0));
    bytes += is_ascii(character) ? character[0] : code;
  }
  return bytes;
}

// In a UTF-8 locale, glibc's fnmatch also accepts a match of the bytes. And libvirtd, which loads
// this code, has a locale of its own.
bool matches(const std::string& pattern, const std::string& text) {
  static auto* const kBytewise = newlocale(LC_ALL_MASK, "C", nullptr);
  const Alphabet alphabet = wide_characters_of(pattern);
  auto* const before = uselocale(kBytewise);
  const int result =
      fnmatch(narrowed(pattern, alphabet).c_str(), narrowed(text, alphabet).c_str(), 0);
  uselocale(before);
  return result == 0;
}

bool looks_like_a_regex(std::string_view pattern) {
  return pattern.starts_with('^') || (pattern.ends_with('$') && !pattern.ends_with("\\$")) ||
         pattern.ends_with("/.*") || pattern.ends_with("-.*");
}

bool has_several_patterns(std::string_view pattern) {
  const auto has = [&](std::string_view part) { return pattern.find(part) != std::string::npos; };
  return has_several_paths(pattern) || has("*, ") || has("*|") || has("*;");
}

}  // namespace

// A folder stands for all that is in it, whether or not it is written with its last slash.
bool ImageMap::covers(const std::string& pattern, const std::string& text) {
  if (pattern.ends_with('/')) return matches(pattern + '*', text) || matches(pattern, text + '/');
  return matches(pattern, text) || (pattern.starts_with('/') && matches(pattern + "/*", text));
}

Result<> ImageMap::check_pattern(const std::string& pattern) {
  if (pattern.empty() || pattern.find('\0') != std::string::npos)
    return failure("is empty, or has a NUL");
  if (has_outer_blank(pattern)) return failure("begins or ends with a blank, as no name does");
  if (has_choices(pattern))
    return failure(R"(has braces: give each choice a line of its own, or write \{{ for a brace)");
  if (has_several_patterns(pattern))
    return failure("is several patterns: give each a line of its own");
  if (looks_like_a_regex(pattern))
    return failure(R"(is a regular expression: write it as for a shell, such as "vm-*")");
  if (wide_characters_of(pattern).size() > kMostWideCharacters)
    return failure("has over {} different characters that are not ASCII", kMostWideCharacters);
  return {};
}

std::optional<DiskSet> ImageMap::find(const std::string& lease, const std::string& path) const {
  DiskSet found;
  for (const auto& [pattern, disks] : patterns) {
    if (covers(pattern, lease) || (!path.empty() && covers(pattern, path))) found |= disks;
  }
  return found.any() ? std::optional(found) : std::nullopt;
}

}  // namespace tenure
