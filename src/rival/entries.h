#pragma once

#include <deque>
#include <map>
#include <memory>

#include "protocol/leases/areas.h"
#include "rival/acceptor.h"

namespace tenure::rival {

// One proposal, and what each disk said to it.
struct Round {
  template <typename Test>
  DiskSet where(Test test) const {
    DiskSet disks;
    for (size_t place = 0; place < kMaxDisks; ++place) {
      if (const std::optional<Vote>& vote = votes[place]) disks[place] = test(*vote);
    }
    return disks;
  }

  Proposal proposal;
  Signal changed;
  DiskSet asked;
  std::array<std::optional<Vote>, kMaxDisks> votes;
};

// This host's entries in the buckets. It has Handovers' interface, but an offer cannot be taken.
class Entries {
 public:
  Entries(Disks& disks, Roster& roster, Areas& areas, Membership& member);

  // Ends the lease's last round, and starts one.
  std::shared_ptr<Round> begin(Proposal proposal);
  std::shared_ptr<Round> last(const std::string& lease) const { return rounds_.at(lease); }
  void ask(const std::shared_ptr<Round>& round, size_t place);
  // Frees the lease's slots, unless it is on offer.
  void rest(const std::string& lease);

  void open_offer(const std::string& lease, Generation generation) { offers_[lease] = generation; }
  void close_offer(const std::string& lease) { offers_.erase(lease); }
  Generation offer(const std::string& lease) const;
  Signal& offer_closed() { return offer_closed_; }

  Acceptor& acceptor(size_t place) { return acceptors_[place]; }
  Vigil& vigil() { return vigil_; }

 private:
  Task<> collect(std::shared_ptr<Round> round, size_t place);
  static void end(Round& round);

  Scheduler& scheduler_;
  Vigil vigil_;
  std::deque<Acceptor> acceptors_;
  std::map<std::string, std::shared_ptr<Round>> rounds_;
  std::map<std::string, Generation> offers_;
  Signal offer_closed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure::rival
