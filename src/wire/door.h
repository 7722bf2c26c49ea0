#pragma once

// A holder may lose the right to connect, as by dropping root. So it names a *door* in its Hello.
// After a restart the daemon listens there too, for that process alone, until it is back.

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tenure::wire {

// An abstract address needs no right to any file. Each connection has a random one, so that nobody
// can take it beforehand.
inline constexpr std::string_view kDoorPrefix{"\0tenure-door-", 13};
inline std::string address_of_door(uint64_t door) {
  return fmt::format("{}{:016x}", kDoorPrefix, door);
}

}  // namespace tenure::wire
