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
//
// If many hosts fail together, their crews overlap, and hashes would give some hosts three times
// their share. So the survivors are first dealt out to the estates, and each estate's guests are
// cut into a run for each of its hosts. The crew follows those.
class Line {
 public:
  static constexpr size_t kCrew = 64;

  // With `awaits_home`, two places are kept for the guests' own host, which may be booting.
  Line(const View& view, const Estate& estate, bool awaits_home);

  // For a fleet of that many that is booting. Each host is likely to start its own guests, so there
  // is no crew, which would have every host list kCrew estates.
  static Line behind_home(const View& view, const Estate& estate, size_t hosts);
  static bool crews_overlap(const View& view, size_t estates);

  // This host's place, from 0. `depth` is how far down its estate the guest lies, from 0 to 1.
  size_t place_for(const LostLease& guest, std::optional<double> depth) const;
  // At most its place for any guest.
  size_t least_place() const { return seat_ ? 0 : place_of_crew(); }
  // The places that are kept for the guests' own host, if it may be booting.
  size_t kept_for_home() const { return seats_ > 0 ? 0 : kept_; }
  bool is_dealt_to_others() const { return seats_ > 0 && !seat_; }

 private:
  void deal(const View& view, HostId estate);
  size_t place_of_crew() const;

  HostId self_;
  HostId home_;
  size_t place_in_fleet_;
  bool is_in_crew_ = place_in_fleet_ < kCrew;
  size_t kept_;                                   // Places before the crew.
  size_t seats_ = 0;                              // The hosts to which the guests are dealt.
  std::optional<size_t> seat_;                    // This one among them.
  std::vector<std::pair<HostId, DiskSet>> crew_;  // Its other hosts, and the disks that they lack.
};

// Hosts that read each other's wills, and pack the guests of some failed hosts among themselves.
// That costs the square of their number, so a team is no larger than a crew.
struct Team {
  std::vector<HostId> hosts;
  std::vector<HostId> failed;
};
// In a small fleet there is one. In a large one, each failed host has its own, which is at the head
// of its line. No host is in two, so no room is counted twice. `survivors` are in order of name.
std::vector<Team> teams_of(const std::vector<HostId>& survivors, const std::vector<HostId>& failed,
                           bool is_an_outage);

// The arrays that a host must reach to run it.
DiskSet arrays_of(const LostLease& guest);

}  // namespace tenure::ha
