#pragma once

#include <span>
#include <string_view>

#include "model/costs/fleet.h"

namespace tenure::model::costs {

// A way to find a name's rivals. journal/flags-and-notes.md describes each.
struct Design {
  std::string_view name;
  // Claims the names, and returns once they are won. A host runs one at a time.
  Task<> (*round)(Fleet& fleet, Host& host, std::span<const Name> names);
};

std::span<const Design> designs();

}  // namespace tenure::model::costs
