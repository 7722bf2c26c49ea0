#pragma once

// The bytes that TCP has yet to deliver to storage servers, in any network namespace.
//
// Closing a socket does not take back what was written to it. So a killed program that is its own
// NBD, iSCSI, NFS or Ceph client, as QEMU can be, still writes once the network is back.

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "daemon/holders/delay.h"

namespace tenure::unsent_bytes {

// Fails if the kernel cannot list its sockets. It loads the module for that, while it still can.
Result<> check_visible();

// The kernel's own clients keep their sockets, even if they give up on a killed process's request.
struct AlsoOpen {
  bool nfs = false;
  bool ceph = false;
};

// A socket that was closed before a holder heard of its grant has nothing that was written under
// it. Linux does not date a close, so this notes those that are closed now. Call it between each
// grant and its answer, on one thread at a time.
void note_closed();
// Those that were noted before the answer to a grant of that time, by CLOCK_MONOTONIC.
using Cookies = std::set<uint64_t>;
Cookies closed_before(Duration granted);

// Blocks until the closed sockets to such servers' usual ports, and those open ones, have delivered
// what they have now, or given up.
Result<> await_delivery(AlsoOpen also, Cookies left_out, const Delay& delay);
// The same for only those that the kernel's block devices can have left: root's, to the ports of
// iSCSI, NVMe, NBD and Ceph.
Result<> await_kernels_delivery(const Delay& delay);

struct Server {
  std::string address;  // As inet_ntop writes it.
  uint16_t port = 0;
};

// The same with NFS's open sockets, and for other processes' sockets to `servers`, open or closed.
// Returns whether they had all delivered or given up before `patience` ran out.
bool delivered_within(Duration patience, const std::vector<Server>& servers);

}  // namespace tenure::unsent_bytes
