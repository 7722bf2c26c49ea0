#pragma once

#include <cstdint>

#include "base/time.h"

namespace tenure {

inline constexpr Duration kLookAtPagesEvery = 10s;

// Whether that process or a descendant has mapped so many bytes, and none has a huge page. A guest
// that has yet to map its memory could still use either kind.
bool has_only_ordinary_pages(uint32_t pid, uint64_t bytes);

}  // namespace tenure
