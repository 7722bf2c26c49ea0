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

  bool contains(Duration time) const { return from <= time && time < until; }
};

// The devices of all that are writable.
std::set<dev_t> of_host();
// Brings the ledgers of holders that are about to hear of a grant up to date.
void take_stock(const std::set<ledger::Id>& ledgers);
// The devices that the holder may have mounted in that period. This one does not block.
std::set<dev_t> suspects(const ledger::Entries& entries, Period period);
// Those of them that are mounted now, unless that is a later holder's doing.
std::set<dev_t> of_holder(const ledger::Entries& entries, Period period = {});
// Returns once each is read-only, or is unmounted everywhere and has made its last write.
void await_ends(const std::set<dev_t>& devices, const Delay& delay);

}  // namespace tenure::own_mounts
