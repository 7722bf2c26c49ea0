#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace tenure::cli {

using Json = nlohmann::ordered_json;

// ASCII that ends with a newline. Bytes that are not UTF-8 become U+FFFD.
inline std::string as_page(const Json& json, int indent = 2) {
  return json.dump(indent, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

inline std::string as_line(const Json& json) { return as_page(json, -1); }

}  // namespace tenure::cli
