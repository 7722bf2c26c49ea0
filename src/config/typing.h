#pragma once

// Signs that text was typed to mean something other than what it says.

#include <locale>
#include <string_view>

namespace tenure {

inline bool has_outer_blank(std::string_view text) {
  const auto is_blank = [](char letter) { return std::isspace(letter, std::locale::classic()); };
  return !text.empty() && (is_blank(text.front()) || is_blank(text.back()));
}

// Whether a shell would expand braces in it, as it does {a,b} and {1..3}, but not {uuid}.
inline bool has_choices(std::string_view pattern) {
  bool open = false;
  bool choices = false;
  for (size_t at = 0; at < pattern.size(); at += pattern[at] == '\\' ? 2 : 1) {
    if (pattern[at] == '}' && choices) return true;
    if (pattern[at] == '{' || pattern[at] == '}') open = pattern[at] == '{';
    choices = choices || (open && (pattern[at] == ',' || pattern.substr(at, 2) == ".."));
  }
  return false;
}

// Whether it is several paths or URIs in one pair of quotes, as in "/a, /b" or "/a /b".
inline bool has_several_paths(std::string_view text) {
  for (size_t at = 1; at < text.size(); ++at) {
    const std::string_view rest = text.substr(at);
    const bool starts_one =
        rest.starts_with('/') || rest.starts_with("nbd:") || rest.starts_with("nbd+");
    if (starts_one && std::string_view(",; \t\n|").find(text[at - 1]) != std::string_view::npos)
      return true;
  }
  return false;
}

}  // namespace tenure
