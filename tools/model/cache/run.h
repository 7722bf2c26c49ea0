#pragma once

#include "model/cache/world.h"

namespace tenure::model::cache {

// Runs a small cluster under faults, and then without. Returns what went wrong, if anything, and
// adds to `tally`. The same arguments give the same run.
std::string_view run(uint64_t seed, Rule without, Tally& tally);

}  // namespace tenure::model::cache
