#pragma once

#include <vector>

#include "protocol/io/disks.h"
#include "protocol/layout/pulse.h"

namespace tenure {

class Roster;

// Listens to a few hosts' pulses on one disk: always those of the lowest IDs in use, which audit
// first, and in time those of all the others, by turns.
class Hearing {
 public:
  Hearing(Disks& disks, const Roster& roster, size_t place);

  // Reads their first slots, with those in short gaps, and returns the ones that are intact.
  Task<std::vector<std::pair<HostId, Pulse>>> listen(Lane lane);
  // That host is heard too, until a few more have been included.
  void include(HostId id);

 private:
  std::vector<HostId> ids();

  Disks& disks_;
  const Roster& roster_;
  const size_t place_;
  std::vector<HostId> included_;
  Time turn_ends_;
  size_t others_from_ = 0;  // A rank among the IDs in use.
};

// The first slots of all the IDs in use, of which there must be one.
Range pulses_in_use(const Roster& roster, const Layout& layout);

// Hosts with the IDs up to this audit even in a Crowd, and the rest of it listens to them.
inline HostId first_auditors(const Layout& layout) {
  return std::min<HostId>((layout.grouping.group_size + 1) / 2, layout.open_ids());
}

}  // namespace tenure
