#pragma once

#include "model/cache/trip.h"

namespace tenure::model::cache {

using Sessions = ByDisk<int>;  // 0 for a disk that did not answer.

DiskSet disks_in(const Sessions& sessions);
// The roll call: those that answered both times, on the same connection.
DiskSet unbroken(const Sessions& earlier, const Sessions& later);

// Runs a step on every disk, until it has succeeded on enough of them or has ended on all. It gives
// the others a little longer, or no longer, and then drops them wherever they are.
Task<Sessions> gather(Self& self, std::function<Task<bool>(Link)> step,
                      std::function<bool(DiskSet)> enough);

// Repeats a step until a roll call shows that it has held on a majority at one and the same moment.
Task<> on_a_majority(Self& self, std::function<Task<bool>(Link)> step);

}  // namespace tenure::model::cache
