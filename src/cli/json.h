#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace tenure::cli {

using Json = nlohmann::ordered_json;

// ASCII that ends with a newline. Bytes that are not UTF-8 become U+FFFD.
inline std::string as_page(const Json& json, int indent = 2) {
  return json.dump(indent, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

inline std::string as_line(const Json& json) { return as_page(json, -1); }

// The same text as if the empty list under `key`, the last of that name, had each item as `convert`
// gives it. A tree of them all would take ten times the memory of their text.
template <typename Items, typename Convert>
std::string with_long_list(const Json& json, std::string_view key, const Items& items,
                           Convert convert, int indent = -1) {
  std::string whole = as_page(json, indent);
  if (items.empty()) return whole;
  const size_t inside = whole.find('[', whole.rfind('"' + std::string(key) + "\":")) + 1;
  const auto new_line = [&](int depth) {
    return indent < 0 ? "" : '\n' + std::string(depth * indent, ' ');
  };
  const std::string margin = new_line(2);
  std::string text = whole.substr(0, inside);
  for (const auto& item : items) {
    const std::string lines = as_page(convert(item), indent);
    for (size_t from = 0, end = 0; from < lines.size(); from = end + 1) {
      end = lines.find('\n', from);
      text.append(margin).append(lines, from, end - from);
    }
    text += ',';
  }
  text.pop_back();
  text.append(new_line(1)).append(whole, inside);
  return text;
}

}  // namespace tenure::cli
