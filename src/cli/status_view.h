#pragma once

#include <string>
#include <string_view>

#include "tenure/types.h"

namespace tenure::cli {

// "host-7 (ID 12), generation 4", safe for a terminal.
std::string describe(const LeaseHolder& holder, std::string_view generation = "generation");

std::string status_as_text(const Status& status);
std::string status_as_json(const Status& status);

}  // namespace tenure::cli
