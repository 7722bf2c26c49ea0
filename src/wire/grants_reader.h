#pragma once

#include <optional>
#include <string_view>

#include "wire/messages.h"

namespace tenure::wire {

// Reads the fields of a Decisions that has only grants, several times faster than the general
// decoder, which builds a tree first. Unset for anything else, sound or not.
std::optional<Decisions> read_grants(std::string_view fields);

}  // namespace tenure::wire
