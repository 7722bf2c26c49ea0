#pragma once

// A host has labels, such as "rack=r7" or "gpu", and a guest can need some. A list of them is kept
// as one text, with commas between.

#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/names.h"

namespace tenure {

// Of a whole list, and of a group's name.
inline constexpr size_t kMaxLabelsBytes = 255;

// In order, and each once. People put commas or blanks between them, or both.
inline std::vector<std::string> labels_in(std::string_view text) {
  std::vector<std::string> labels;
  for (size_t end = 0; !text.empty(); text.remove_prefix(std::min(end + 1, text.size()))) {
    end = std::min(text.find_first_of(", \t\n"), text.size());
    if (end > 0) labels.emplace_back(text.substr(0, end));
  }
  std::ranges::sort(labels);
  labels.erase(std::unique(labels.begin(), labels.end()), labels.end());
  return labels;
}

inline std::string_view key_of(std::string_view label) { return label.substr(0, label.find('=')); }

// The list as it is kept. A host has one value for each key, so two could never be met.
inline Result<std::string> parse_labels(std::string_view text) {
  const std::vector<std::string> labels = labels_in(text);
  for (const std::string& label : labels) {
    if (const Result<> named = check_name("label", label, kMaxLabelsBytes); !named)
      return failure("{}", named.error());
    if (label.starts_with('=') || label.ends_with('=') || std::ranges::count(label, '=') > 1)
      return failure("the label {} must be like gpu or rack=r7, with no blanks", in_quotes(label));
    if (std::ranges::count(labels, key_of(label), key_of) > 1)
      return failure("the label {} is given more than one value", in_quotes(key_of(label)));
  }
  std::string list = fmt::to_string(fmt::join(labels, ","));
  if (list.size() <= kMaxLabelsBytes) return list;
  return failure("the labels take {} bytes, and the limit is {}", list.size(), kMaxLabelsBytes);
}

inline Result<> check_group_name(std::string_view name) {
  return check_name("group", name, kMaxLabelsBytes);
}

}  // namespace tenure
