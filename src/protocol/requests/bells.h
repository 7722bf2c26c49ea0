#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "protocol/io/quorum_read.h"
#include "protocol/layout/filter.h"

namespace tenure {

// A few sectors in which the winner of a watched lease leaves its host ID, so that the watchers of
// a free lease need not search the table. Anybody may write one and leases share them, so a ring is
// only a hint, and may be lost under a later one.
class Bells {
 public:
  using Set = std::bitset<Layout::kBells>;
  struct Ring {
    size_t bell = 0;
    HostId host = 0;
  };

  static size_t bell_of(const LeaseKey& key) { return key.high % Layout::kBells; }
  // The sectors that `listen` reads. `wanted` must not be empty.
  Range span(Set wanted) const;

  Bells(Disks& disks, HostId own_id);

  void ring(size_t bell);
  // Reads the bells, and returns those rings that it has not returned before.
  Task<std::vector<Ring>> listen(Set wanted, From from);

 private:
  Task<> write_due(size_t place);

  Disks& disks_;
  const HostId own_id_;
  std::array<uint64_t, Layout::kBells> nonces_{};  // Of this host's newest rings.
  std::array<Set, kMaxDisks> due_;
  std::array<std::array<uint64_t, kMaxDisks>, Layout::kBells> heard_{};
  Signal rung_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
