#pragma once

// The bytes that TCP has yet to deliver to storage servers, in any network namespace.
//
// Closing a socket does not take back what was written to it. So a killed program that is its own
// NBD, iSCSI, NFS or Ceph client, as QEMU can be, still writes once the network is back.

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "daemon/holders/delay.h"

namespace tenure::unsent_bytes {

// Call it before the first grant. The boot's first call blocks, to date the sockets that are closed
// already.
void start_dating();

// Fails if the kernel cannot list its sockets. It loads the module for that, while it still can.
Result<> check_visible();

// The kernel's own clients keep their sockets, even if they give up on a killed process's request.
struct AlsoOpen {
  bool nfs = false;
  bool ceph = false;
};

// Blocks until the closed sockets to such servers' usual ports, and those open ones, have delivered
// what they have now, or given up. One that was closed before `granted`, by CLOCK_MONOTONIC, has
// nothing that was written under the lease.
Result<> await_delivery(AlsoOpen also, Duration granted, const Delay& delay);
// The same for only those that the kernel's block devices can have left: root's, to the ports of
// iSCSI, NVMe, NBD and Ceph.
Result<> await_kernels_delivery(Duration granted, const Delay& delay);

struct Server {
  std::string address;  // As inet_ntop writes it.
  uint16_t port = 0;
};

// The same with NFS's open sockets, and for other processes' sockets to `servers`, open or closed.
// Returns whether they had all delivered or given up before `patience` ran out.
bool delivered_within(Duration patience, const std::vector<Server>& servers);

}  // namespace tenure::unsent_bytes
