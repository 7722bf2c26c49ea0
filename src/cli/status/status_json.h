#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "tenure/types.h"

namespace tenure::cli {

using Json = nlohmann::ordered_json;

Json holder_as_json(const LeaseHolder& holder);
Json lease_as_json(const Status::Lease& lease);

// Bytes that are not UTF-8 become U+FFFD.
inline std::string as_line(const Json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace tenure::cli
