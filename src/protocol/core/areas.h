#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/batcher.h"
#include "base/elevator.h"
#include "protocol/core/area.h"
#include "protocol/core/finder.h"
#include "protocol/roster/record_proof.h"

namespace tenure {

// An area that could not be read may be half written, and then no new record need follow.
inline constexpr Duration kRetryUnreadAfter = 200ms;

// Reads other hosts' records and areas. One read serves every lease that needs it.
class Areas {
 public:
  Areas(Disks& disks, Roster& roster);

  // The area, for the record that the roster holds now or a newer one. If a lease is given, other
  // leases' entries may be left out, unless the record is `inherited`.
  Task<std::shared_ptr<const Area>> read(HostId id, std::optional<LeaseKey> lease = {});
  // Starts on that, so that several can be under way together, unless enough are already.
  void prefetch(HostId id, std::optional<LeaseKey> lease = {});
  // Those that nobody waits for any more.
  void drop_queued_reads() { ++drops_; }
  // Reads are made in this order, which differs from host to host. Bids that follow it share them.
  uint64_t order(HostId id) const { return scramble(salt_ + id); }

  // Reads the ID's notice, and then proves its record. Returns when it began on the record.
  Task<Time> refresh(HostId id);

  Finder& finder() { return finder_; }
  Pages& pages() { return pages_; }
  // Fetches those hosts' pages for the lease, so that Pages leaves out their filters' false
  // matches. It only saves time.
  Task<> sift(LeaseKey lease, std::vector<HostId> ids);
  // Starts on that.
  void sift_ahead(const LeaseKey& lease, std::span<const HostId> ids);
  // Pages::showing, once every host but `own_id` has been sifted. `states` must outlive the call.
  Task<std::vector<HostId>> sifted(LeaseKey lease, std::span<const EntryState> states,
                                   HostId own_id = 0, Sight sight = {});

 private:
  // Some leases, or if unset, all.
  using Scope = std::optional<std::vector<LeaseKey>>;

  struct Host {
    Host(Areas& areas, HostId id);
    void ask_for(const std::optional<LeaseKey>& lease, Stamp record);

    Batcher<std::shared_ptr<const Area>> reads;
    Batcher<Time> refreshes;
    Scope asked{std::in_place};  // Of the next read.
    std::shared_ptr<const Area> cached;
    Scope cached_for;
  };

  Host& host(HostId id) { return hosts_.try_emplace(id, *this, id).first->second; }
  bool at_hand(HostId id, const std::optional<LeaseKey>& lease) const;
  Task<std::shared_ptr<const Area>> fetch(HostId id);
  Task<std::shared_ptr<const Area>> load(HostId id, Scope scope);
  Task<std::optional<Area>> load_part(HostId id, const std::vector<LeaseKey>& leases);
  Task<Time> fetch_record(HostId id);

  bool ask_to_sift(const LeaseKey& lease, std::span<const HostId> ids);
  Task<bool> fetch_pages();
  Task<> derive_pages(HostId id, Rows rows);

  void remember(HostId id, std::shared_ptr<const Area> area, Scope scope);
  void shrink_cache_to(size_t sectors);
  Task<> keep_forgetting();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  const uint64_t salt_ = scheduler_.random();
  Pages pages_{disks_, roster_, salt_};
  Finder finder_{disks_, roster_, pages_};
  // Renewals share the connections, and must never queue behind many of these reads.
  Elevator reads_{scheduler_, 12};
  uint64_t drops_ = 0;

  std::map<HostId, Host> hosts_;
  std::deque<std::pair<HostId, size_t>> cache_order_;
  size_t cached_sectors_ = 0;
  std::vector<Rows> unsifted_;  // By ID, or empty.
  Batcher<bool> sifts_{scheduler_, [this] { return fetch_pages(); }};
  Tasks tasks_;
};

}  // namespace tenure
