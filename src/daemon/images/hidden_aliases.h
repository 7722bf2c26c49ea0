#pragma once

#include <vector>

#include "protocol/api.h"

namespace tenure {

// A file has several leases, and its holder is told the generation of only one. While it is held,
// their labels show that they belong together. This keeps the other generations out of a list of
// all leases once it is on offer or draining, when they have no labels.
void hide_aliases(std::vector<LeaseStatus>& leases);

}  // namespace tenure
