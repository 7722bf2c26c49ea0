#pragma once

#include <map>

#include "protocol/chore.h"
#include "protocol/roster/roster.h"

namespace tenure {

// The hosts that have a majority only with a disk that a repair is about to retire.
class Dependants {
 public:
  Dependants(Disks& disks, Roster& roster, size_t place)
      : disks_(disks), roster_(roster), place_(place) {}

  Task<> look();
  // Fails if one has gone on renewing since that look. One that has not has lost the old disk
  // already, and only the repair can save it.
  Task<Chore<>> check_none_renews();

 private:
  Task<> read_pulses(std::vector<HostId> ids);
  bool depends(HostId id) const;

  Disks& disks_;
  Roster& roster_;
  const size_t place_;
  std::map<HostId, Stamp> seen_;
  Time renewed_twice_by_ = kLongAgo;
};

}  // namespace tenure
