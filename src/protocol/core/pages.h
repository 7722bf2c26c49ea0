#pragma once

#include <array>
#include <list>
#include <map>
#include <span>
#include <unordered_map>

#include "protocol/core/sight.h"
#include "protocol/roster/roster.h"

namespace tenure {

// What a request costs an array, in sectors that it could send in the same time.
inline constexpr size_t kRequestCost = 40;
inline size_t cost_of(const Ranges& ranges) {
  return ranges.size() * kRequestCost + ranges.sectors();
}

// Reads other hosts' pages, and keeps them while they are in use.
//
// A page counts only if it is as new as its host's record says. It then tells nothing that the area
// would not, so it needs no majority, and a disk that has lost it can only cost time.
class Pages {
 public:
  using Wanted = std::map<HostId, Rows>;

  // No page of those rows is forgotten while it lives.
  class Pin {
   public:
    Pin(Pages& pages, Rows rows) : pins_(pages.pins_), place_(pins_.insert(pins_.end(), rows)) {}
    Pin(const Pin&) = delete;
    ~Pin() { pins_.erase(place_); }

   private:
    std::list<Rows>& pins_;
    std::list<Rows>::iterator place_;
  };

  // `salt` is random, so that hosts do not all begin with the same disk.
  Pages(Disks& disks, const Roster& roster, uint64_t salt);

  // Whether the host's record may stand for an entry that shows the lease in that state: its filter
  // matches, and no page at hand proves that to be chance.
  bool may_show(HostId id, const LeaseKey& key, EntryState state) const;
  // The hosts in sight for which that holds in any of the states, in rising order.
  std::vector<HostId> showing(const LeaseKey& key, std::span<const EntryState> states,
                              const Sight& sight = {}) const;
  // Call it before `showing` if thousands of coroutines may do so at once. It leaves time for
  // pulses between them.
  Task<> await_turn();

  // The page that the host's record names, or a newer one. Null if neither is at hand.
  const Page* find(HostId id, size_t row) const;
  // Whether there is such a page to be read.
  bool lacks(HostId id, size_t row) const;

  // Those that no disk shows are left out.
  Task<> read(Wanted wanted);
  // Of that read, in sectors.
  size_t cost_of(const Wanted& wanted) const;
  // Keeps those hosts' pages of the row, if the reading has them and they are newer.
  void learn(const Reading& reading, size_t row, std::span<const HostId> ids);
  // For a page that was worked out from the area of the record `as_of`. Its stamp is that of the
  // newest sector.
  void learn(HostId id, size_t row, Stamp as_of, Page page);

 private:
  struct Known {
    Stamp as_of;  // It lacks no change up to this version.
    Page page;
  };
  using IdsByRow = std::array<std::vector<HostId>, Layout::kRows>;

  static IdsByRow by_row(const Wanted& wanted);
  Ranges ranges_of(size_t row, std::span<const HostId> ids) const;
  bool rules_out(HostId id, const LeaseKey& key, EntryState state) const;
  Task<> read_piece(size_t row, std::vector<HostId> ids, DiskSet preferred);
  Task<> keep_forgetting();

  Disks& disks_;
  const Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::array<std::unordered_map<HostId, Known>, Layout::kRows> rows_;
  mutable Rows used_;           // Since the last sweep.
  mutable size_t matches_ = 0;  // Looked at in this turn.
  uint64_t turns_ = 0;
  uint64_t next_disk_;
  std::list<Rows> pins_;
  Signal learned_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
