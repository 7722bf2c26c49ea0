#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace tenure::judge {

using Json = nlohmann::ordered_json;

// Never throws: bytes that are not UTF-8 are replaced.
inline std::string dump(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

// A name as a JSON string, so that it stays on one line of a message.
inline std::string quote(std::string_view name) { return dump(name); }

}  // namespace tenure::judge
