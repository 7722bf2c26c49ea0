#pragma once

// A file system goes on writing to its device for as long as it is mounted, so one that a holder
// has mounted keeps its leases. These calls block, and throw as procfs::text_of does.

#include <sys/types.h>

#include <set>

#include "daemon/holders/delay.h"
#include "daemon/holders/ledger.h"

namespace tenure::own_mounts {

// By CLOCK_MONOTONIC.
struct Period {
  Duration from{};
  Duration until = Duration::max();
};

// The devices of all that are writable.
std::set<dev_t> of_host();
// The devices that the holder opened in that period, and that have been mounted since it came.
std::set<dev_t> of_holder(const ledger::Entries& entries, Period period = {});
// Returns once each is read-only, or is unmounted everywhere and has made its last write.
void await_ends(const std::set<dev_t>& devices, const Delay& delay);

}  // namespace tenure::own_mounts
