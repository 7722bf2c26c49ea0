#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/lost/lifetimes.h"
#include "protocol/types.h"
#include "tenure/types.h"

namespace tenure::ha {

// The cluster, as far as it matters for placing guests. Hosts need not agree on it: where they do
// not, two may try for one guest, and its lease lets only one start it.
struct View {
  struct Peer {
    HostId id = 0;
    std::string name;
    DiskSet lacks;
  };

  Peer self;
  bool cordoned = false;
  std::vector<Peer> others;    // Those that renew, and are not cordoned, by name.
  size_t renewing = 0;         // With this one, and those that are cordoned.
  size_t silent = 0;           // Those that have no verdict yet.
  std::vector<HostId> failed;  // Those that have just gone silent or died, in order.
  Duration drain{};
  wills::Lifetimes lifetimes;
  Generation joined_at = 0;  // This host's.

  // The host must have joined.
  static View of(const Status& status);
  // The ID of this host or another with that name, or 0.
  HostId find(const std::string& name) const;
};

DiskSet set_of(const std::vector<uint32_t>& disks);

}  // namespace tenure::ha
