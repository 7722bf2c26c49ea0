#pragma once

#include <map>
#include <vector>

#include "protocol/types.h"
#include "tenure/lost.h"

namespace tenure::wills {

// When hosts joined and died, by the clock of generations. That tells a power cut, which is no
// guest's fault, from the death of one host, which may be. Whoever starts a lost guest judges its
// last death, and records the answer with the rescue, since later joins hide it.
//
// It need not have every host: any fair sample gives much the same.
class Lifetimes {
 public:
  void add(HostId id, bool renews, Generation joined_at, Generation renewed_at);

  // 0 if that host renews, or is not known.
  Generation death_of(HostId id) const { return deaths_.contains(id) ? deaths_.at(id) : 0; }
  // How many of its hosts' deaths are not held against it, the last one included.
  uint32_t power_cuts_of(const LostLease& guest) const;

 private:
  bool shows_a_power_cut(const LostLease& guest) const;

  std::vector<Generation> joins_;        // Of the hosts that renew, in order. 0 is long ago.
  std::map<HostId, Generation> deaths_;  // Of those that do not.
};

}  // namespace tenure::wills
