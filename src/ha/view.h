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
  DiskSet said_to_lack;  // By this host's pulse, which is all that the others know.
  bool cordoned = false;
  std::vector<Peer> others;    // Those that renew, and are not cordoned, by name.
  size_t renewing = 0;         // With this one, and those that are cordoned.
  size_t silent = 0;           // Those that have no verdict yet.
  std::vector<HostId> failed;  // Those that have just gone silent or died, in order.
  // The same, with those that held no lease at their last renewal. They may have had one since.
  std::vector<HostId> maybe_failed;
  Duration drain{};
  Duration fence{};
  wills::Lifetimes lifetimes;
  Generation joined_at = 0;        // This host's.
  std::optional<Duration> uptime;  // Since then, if that is known.

  // The host must have joined.
  static View of(const Status& status);
  // The ID of this host or another with that name, or 0.
  HostId find(const std::string& name) const;
  // The others, with this one unless it is cordoned, by name. Every host gets the same list.
  std::vector<Peer> takers() const;
  // The failed hosts whose guests are packed. In a large fleet, each takes up a team.
  const std::vector<HostId>& to_be_packed() const;
};

// Most of the fleet went at once, so it has likely lost its power.
inline bool is_an_outage(size_t failed, size_t renewing) { return 2 * failed > renewing + 1; }

DiskSet set_of(const std::vector<uint32_t>& disks);

}  // namespace tenure::ha
