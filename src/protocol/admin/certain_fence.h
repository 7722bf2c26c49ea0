#pragma once

#include "protocol/chore.h"
#include "protocol/events/chronicle.h"
#include "protocol/requests/leases.h"

// A fence that another cluster manager can rely on.
//
// The disks show that one boot of a host has ended. They cannot show that the machine is off, since
// one that has booted and not joined writes nothing. So the proof is about the host's node lease,
// without which no boot starts the manager:
//
// 1. This host is granted a share of that lease. So no boot holds it or can take it, and the writes
//    of the last holder have drained.
// 2. The lease is listed as lost. So that holder was reset with it. One that gave it up, and whose
//    work may be running still, is not listed. A listing from before a maintenance does not count.
//
// A share changes nothing on the list, so any number of hosts can ask, and die as they do.

namespace tenure {

struct CertainFence {
  Disks& disks;
  Roster& roster;
  Areas& areas;
  Leases& leases;
  events::Chronicle& chronicle;
  HostId own_id = 0;
  std::string host;
  bool gives_order = true;  // To a holder that has no verdict yet.
  Wanted wanted;
};

// It succeeds only if, at some moment of the call, nothing that was started under that host's node
// lease ran or could still write. Do not drop the task while the node lives: it has a request open.
Task<Chore<>> fence_for_certain(CertainFence fence);

// Refuses a request for a node lease if the loss of its grant would not prove that.
Result<> check_node_lease(const AcquireRequest& request, const Disks& disks,
                          std::string_view own_name, bool has_a_real_watchdog);

}  // namespace tenure
