#pragma once

#include <map>
#include <set>

#include "protocol/core/head.h"
#include "protocol/core/pages.h"
#include "protocol/core/search_queue.h"

namespace tenure {

class Membership;

// Finds the hosts that may have an entry for a lease. Calls that come together share a Search.
class Finder {
 public:
  Finder(Disks& disks, Roster& roster, Pages& pages)
      : disks_(disks), roster_(roster), pages_(pages) {}

  // From a majority. It misses no holder, live or dead, whose grant came before the call.
  Task<Sight> find(Sought sought) { return finds_.next(sought); }
  // From one disk, as a hint.
  Task<Sight> glance(Sought sought, Lane lane = Lane::kBallot);

  // Whether this host's last ballot for the lease may have passed hosts that want it too.
  bool was_awaited(const LeaseKey& key) const { return awaited_.contains(key.low); }
  void note_waiters(std::span<const Sought> sought, const Sights& sights);
  // Search::crowd, for some row of one disk.
  Task<double> sample_crowd();

  // Whether a search of so many rows would begin with the cache. The table is always right.
  bool uses_cache(size_t rows = 1) const;
  // Whether this host is claiming a dead host's leases.
  void set_taking_over(bool is_taking_over) { is_taking_over_ = is_taking_over; }
  // Only a member may claim, or mend the cells that it finds stale.
  void set_member(Membership* member) { member_ = member; }

 private:
  friend class Search;

  SearchQueue::Work searches(const ReadOptions& options);
  Task<Sights> search(std::span<const Sought> sought, ReadOptions options);
  void learn_head(const Reading& reading) {
    if (head_.learn(reading)) head_changed_ = disks_.scheduler().now();
  }
  uint32_t open_groups() const { return disks_.layout().group_of(roster_.size()) + 1; }
  bool table_costs_less(size_t cost, size_t rows) const;
  // A flag with an earlier date, and no note, will get none from its writer.
  Generation orphaned_before() const;
  bool mends() const { return member_ != nullptr && disks_.scheduler().defends("readers-mend"); }

  Disks& disks_;
  Roster& roster_;
  Pages& pages_;
  Membership* member_ = nullptr;
  bool is_taking_over_ = false;
  Head head_{disks_.layout()};
  Time head_changed_ = kLongAgo;
  Time board_read_ = kLongAgo;  // From a majority, by a read that began then.
  std::set<uint64_t> awaited_;
  SearchQueue finds_{disks_.scheduler(), searches(From::kWhole)};
  std::map<Lane, SearchQueue> glances_;
};

}  // namespace tenure
