#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// Tells a joiner when to open a gate, and which IDs behind the gates it may claim.
//
// Audits read only the open IDs, so no majority may forget a gate. It is therefore written to every
// disk before the first claim behind it, and the Board mends it from then on.
class Growth {
 public:
  Growth(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // IDs up to this may be claimed.
  HostId usable_ids() const;
  bool can_open() const { return (needed() & ~disks_.taking_writes()).none(); }

  // For a host that finds no free ID, each time that it has read the pulses of `watched`.
  Task<> survey(std::span<const HostId> watched);
  // Whether running hosts have the open IDs. After a power loss, dead hosts' IDs will soon be free.
  bool is_full() const { return full_at_ == roster_.size(); }

 private:
  DiskSet needed() const;
  bool nearly_all_renew(std::span<const HostId> ids);

  Disks& disks_;
  Roster& roster_;
  std::map<HostId, Stamp> first_seen_;
  HostId full_at_ = 0;
};

// `format` writes nothing to the area or the will of a spare ID. Its first holder does, on the
// quick disks, so that a thin pool has given them space: see filler.h.
Task<> fill_spare_id(Disks& disks, const Roster& roster, HostId id);

}  // namespace tenure
