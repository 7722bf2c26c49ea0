#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/batcher.h"
#include "base/elevator.h"
#include "protocol/core/record_proof.h"
#include "protocol/layout/entry.h"

namespace tenure {

// An area that could not be read may be half written, and then no new record need follow.
inline constexpr Duration kRetryUnreadAfter = 200ms;

// Another host's entries, as read from its area.
struct Area {
  Stamp as_of;             // The record that it was read for.
  uint32_t changes = 0;    // Of that record.
  Stamp newest;            // Of any sector.
  bool complete = false;   // No durable entry that the record covers is missing.
  bool up_to_date = true;  // No sector is older than the record.
  Generation floor = 0;
  std::vector<Entry> entries;
  std::optional<Reading> source;  // The entries' names point into it.

  const Entry* find(std::string_view lease) const;
};

// Reads other hosts' records and areas. One read serves every lease that needs it.
class Areas {
 public:
  Areas(Disks& disks, Roster& roster);

  // The area, for the record that the roster holds now or a newer one.
  Task<std::shared_ptr<const Area>> read(HostId id);
  // Starts on that, so that several can be under way together, unless enough are already.
  void prefetch(HostId id);
  // Those that nobody waits for any more.
  void drop_queued_reads() { ++drops_; }
  bool at_hand(HostId id) const;
  // Reads are made in this order, which differs from host to host. Bids that follow it share them.
  uint64_t order(HostId id) const { return scramble(salt_ + id); }

  // Reads the ID's notice, and then proves its record. Returns when it began on the record.
  Task<Time> refresh(HostId id);

 private:
  struct Host {
    Host(Areas& areas, HostId id);

    Batcher<std::shared_ptr<const Area>> reads;
    Batcher<Time> refreshes;
    std::shared_ptr<const Area> cached;
  };

  Host& host(HostId id) { return hosts_.try_emplace(id, *this, id).first->second; }
  Task<std::shared_ptr<const Area>> fetch(HostId id);
  Task<std::shared_ptr<const Area>> load(HostId id);
  Task<Time> fetch_record(HostId id);
  void remember(HostId id, std::shared_ptr<const Area> area);
  void shrink_cache_to(size_t sectors);
  Task<> keep_forgetting();

  Disks& disks_;
  Roster& roster_;
  const uint64_t salt_ = disks_.scheduler().random();
  // Renewals share the connections, and must never queue behind many of these reads.
  Elevator reads_{disks_.scheduler(), 12};
  uint64_t drops_ = 0;

  std::map<HostId, Host> hosts_;
  std::deque<std::pair<HostId, size_t>> cache_order_;
  size_t cached_sectors_ = 0;
  Tasks tasks_;
};

}  // namespace tenure
