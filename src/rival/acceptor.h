#pragma once

#include <vector>

#include "rival/flags.h"

namespace tenure::rival {

struct Proposal {
  std::string lease;
  Generation generation = 0;
  bool retry = false;
  bool wanted = true;
};

struct Vote {
  enum class Kind {
    kYes,
    kTaken,    // By `slot`.
    kBlocked,  // The writer of `slot` has closed the door.
    kLow,      // The generation clock has been set forward.
    kFull,
    kFailed,
  };

  Kind kind = Kind::kFailed;
  Slot slot;
  SectorNo sector = 0;      // Of the slot.
  bool must_free = false;   // The slot is ours, or may be.
  std::vector<Token> dead;  // Fenced hosts with an entry for the lease.
};

// One disk as a Paxos acceptor. Lamport's fast mutex guards each bucket, so a vote is five requests
// in a row: write X, read, write Y, read, write the entry.
//
// X, Y and the slots have many writers. A write to one is never sent twice, and a host keeps its
// flag up until the write has ended. A host is taken out of the mutex only once it is gone.
class Acceptor {
 public:
  explicit Acceptor(Voter voter) : voter_(voter), flags_(voter_), room_(voter.scheduler()) {}

  const Voter& voter() const { return voter_; }
  // It must run to its end, or the bucket may stay shut for as long as this host lives.
  Task<Vote> vote(const Proposal& proposal);
  Task<> free(Vote vote);
  Task<Slot> read_slot(SectorNo sector) const;

 private:
  struct Pass {
    BucketNo bucket;
    Range sectors;
    Token token;
  };

  bool has_room() const;
  Task<Vote> pass_through(Pass pass, const Proposal& proposal);
  Task<std::optional<Bucket>> enter_slowly(const Pass& pass);
  Task<Vote> decide(const Pass& pass, const Bucket& bucket, const Proposal& proposal);
  Vote weigh(const Pass& pass, const Bucket& bucket, const Proposal& proposal) const;
  Vote weigh_from_outside(const Pass& pass, const Bucket& bucket, const Proposal& proposal) const;
  Task<Bucket> read(const Pass& pass) const;
  Task<bool> write(SectorNo sector, const Slot& slot) const;

  const Voter voter_;
  Flags flags_;
  std::set<BucketNo> busy_;
  size_t parked_ = 0;  // Of those, the ones that wait for other hosts' flags.
  std::multiset<SectorNo> freeing_;
  uint64_t serial_ = 0;
  bool refused_last_ = false;
  Signal room_;
};

}  // namespace tenure::rival
