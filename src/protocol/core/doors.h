#pragma once

#include <functional>

#include "protocol/io/disks.h"

namespace tenure {

// Rewrites the bad doors of the ID that this host holds in that epoch, on one disk.
//
// Only a holder can. A door must never go back, and its writes have ended before the next epoch is
// claimed there. `may_write` says that it is still live, and that the disk has drained the last
// one.
Task<> keep_mending_doors(Disks& disks, size_t place, HostId id, Epoch epoch,
                          std::function<bool()> may_write);

}  // namespace tenure
