#pragma once

#include <span>

#include "protocol/core/drain_duties.h"

namespace tenure {

// Says what other hosts' filters and entries mean for a bid. Readers are no rivals to each other.
class Rivals {
 public:
  Rivals(Scheduler& scheduler, Roster& roster, Areas& areas, DrainDuties& duties, HostId own_id)
      : scheduler_(scheduler), roster_(roster), areas_(areas), duties_(duties), own_id_(own_id) {}

  // Reads pages, so that the calls below leave out hosts whose filters match only by chance.
  Task<> sift(const Bid& bid);
  // Starts on that by the records at hand, which mostly name the same pages as the next ones will.
  void sift_ahead(const Bid& bid);

  // The hosts whose filters say that they may hold or claim the lease, or have taken an offer of
  // it. Likely holders come first.
  std::vector<HostId> suspects_of(const Bid& bid) const;
  bool is_suspect(const Bid& bid, HostId id) const;
  bool may_have_held(const Bid& bid, const Filter& filter) const;
  void sort_suspects(const Bid& bid, std::vector<HostId>& ids) const;
  // The other live hosts whose filters show the lease in one of the states, in that order.
  std::vector<HostId> showing(const Bid& bid, std::initializer_list<EntryState> states) const;
  bool is_other(HostId id) const { return roster_.in_use(id) && id != own_id_; }
  bool may_have_taken(const Bid& bid, HostId id) const;

  // Call it before each of a series of reads, with the hosts that are left and how many have
  // passed.
  void read_ahead(const Bid& bid, std::span<const HostId> ids, size_t seen);
  // What the live host's entry for the lease means for the bid, if anything.
  Task<std::optional<Outcome>> examine(Bid& bid, HostId id);
  // The other live hosts whose filters show them waiting for the lease or claiming it.
  std::vector<HostId> contenders(const Bid& bid) const;
  // Those of them that asked before the bid did, the last first.
  Task<std::vector<Outcome>> line_ahead(Bid& bid);

  // The host as a rival. With no entry, it is one whose entry could not be read.
  Outcome describe(HostId id, const Area& area, const Entry* entry = nullptr) const;

 private:
  Task<std::vector<Outcome>> read_waiters(Bid& bid, std::vector<HostId> ids);
  Scheduler& scheduler_;
  Roster& roster_;
  Areas& areas_;
  DrainDuties& duties_;
  const HostId own_id_;
};

}  // namespace tenure
