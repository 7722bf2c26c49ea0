#pragma once

// Reads one TOML value. An error completes a sentence that starts with the key.

#include <toml++/toml.h>

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace tenure {

inline Result<> read_value(const toml::node& node, std::string& text) {
  if (!node.is_string()) return failure("must be text in quotes");
  text = node.as_string()->get();
  if (text.empty()) return failure("must not be empty");
  if (text.find('\0') != std::string::npos) return failure("must not contain a NUL");
  return {};
}

inline Result<> read_value(const toml::node& node, bool& flag) {
  if (!node.is_boolean()) return failure("must be true or false, without quotes");
  flag = node.as_boolean()->get();
  return {};
}

template <std::unsigned_integral Number>
Result<> read_value(const toml::node& node, Number& number) {
  if (!node.is_integer()) return failure("must be a whole number, without quotes");
  const int64_t value = node.as_integer()->get();
  if (!std::in_range<Number>(value)) return failure("cannot be {}", value);
  number = static_cast<Number>(value);
  return {};
}

inline Result<> read_value(const toml::node& node, std::vector<std::string>& list) {
  // Text with a comma or a space in it was probably meant as several items.
  if (node.is_string() && node.as_string()->get().find_first_of(", ") == std::string::npos) {
    return read_value(node, list.emplace_back());
  }
  if (!node.is_array()) return failure(R"(must be a list, such as ["a", "b", "c"])");
  for (const toml::node& item : *node.as_array()) {
    const Result<> read = read_value(item, list.emplace_back());
    if (!read) return failure("has an item that {}", read.error());
  }
  return {};
}

template <typename T>
Result<> read_value(const toml::node& node, std::optional<T>& value) {
  return read_value(node, value.emplace());
}

}  // namespace tenure
