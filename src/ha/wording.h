#pragma once

#include <fmt/core.h>

#include "base/in_quotes.h"
#include "tenure/lost.h"

namespace tenure::ha {

// The kind of the guests that virsh starts. The configured command starts every other.
inline constexpr std::string_view kLibvirt = "libvirt";

// A guest, for the middle of a sentence.
inline std::string title_of(const LostLease& lost) {
  if (lost.guest.name.empty() || lost.guest.name == lost.name) return in_quotes(lost.name);
  return fmt::format("{} (lease {})", in_quotes(lost.guest.name), in_quotes(lost.name));
}

// Rounded up, as a need.
inline std::string size_of(uint64_t bytes) {
  const uint64_t mib = (bytes >> 20) + (bytes % (1 << 20) == 0 ? 0 : 1);
  return mib % 1024 == 0 ? fmt::format("{} GiB", mib >> 10) : fmt::format("{} MiB", mib);
}

}  // namespace tenure::ha
