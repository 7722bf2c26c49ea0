#pragma once

#include "ha/view.h"
#include "tenure/lost.h"

namespace tenure::ha {

// The order in which hosts get their turn at one estate's guests. Each host works out its own place
// from hashes, so no message is needed.
//
// First comes the guests' own host, if it has booted again. Then comes a crew of about kCrew hosts,
// in another order for each guest. The rest of the fleet follows, in one order for all the guests,
// and so need not list them unless the crew has left some.
class Line {
 public:
  static constexpr size_t kCrew = 64;

  // With `awaits_home`, two places are kept for the guests' own host, which may be booting.
  Line(const View& view, const Estate& estate, bool awaits_home);

  // This host's place, from 0.
  size_t place_for(const LostLease& guest) const;
  // At most its place for any guest.
  size_t least_place() const;

 private:
  HostId self_;
  HostId home_;
  size_t place_in_fleet_;
  size_t kept_for_home_;
  std::vector<std::pair<HostId, DiskSet>> crew_;  // Its other hosts, and the disks that they lack.
};

// The arrays that a host must reach to run it.
DiskSet arrays_of(const LostLease& guest);

}  // namespace tenure::ha
