#pragma once

#include <functional>
#include <map>
#include <string>

#include "protocol/core/bid.h"
#include "protocol/core/membership.h"
#include "protocol/requests/bells.h"
#include "protocol/requests/sightings.h"

namespace tenure {

// Tells this host's clients who holds the leases that they watch. Nothing here matters for safety.
//
// A holder's record is polled, as a waiter would. For a free lease only its bell is. A watcher
// writes what it watches before it searches. So either it sees a claim, or the claimant sees that
// the lease is watched, and rings when it wins.
class Watches {
 public:
  using Id = uint64_t;
  using Callback = std::function<void(const LeaseStatus&)>;

  explicit Watches(Disks& disks) : disks_(disks), scheduler_(disks.scheduler()) {}

  // Watches are silent until this is called.
  void open(Roster& roster, Areas& areas, Membership& member, Poller& poller);

  Result<Id> add(const std::string& lease, Callback changed, FirstNews first);
  void remove(Id id);

  // This host has just won the lease.
  void announce(const Bid& bid);
  // The same, whether or not any host is known to watch it.
  void ring(const std::string& lease);

 private:
  struct Watcher {
    Callback changed;
    uint64_t awaits = 0;  // It is told nothing before that many searches have ended.
    std::optional<LeaseStatus> told;
  };
  struct Subject {
    void note_news();
    // Returns its number.
    uint64_t ask_for_a_search();

    Signal changed;
    size_t bell = 0;
    bool has_news = false;
    std::map<Id, Watcher> watchers;
    Time last_watched = kLongAgo;
    bool open_to_all = false;
    bool may_have_lost_a_ring = false;  // While it seemed to be held.
    uint64_t searches = 0;              // That have begun.
    uint64_t searches_wanted = 1;
    std::vector<HostId> ringers;  // Of its bell, since it was last looked at.
  };

  Task<> follow(std::string lease);
  void tell(Subject& subject, const Sightings& sightings);
  Task<bool> start();
  Task<> await_turn_to_search();
  Task<> pass_on_news();

  Bells::Set bells_wanted() const;
  Task<> listen();
  Task<> make_up_for_lost_rings();

  Disks& disks_;
  Scheduler& scheduler_;
  Roster* roster_ = nullptr;
  Areas* areas_ = nullptr;
  Membership* member_ = nullptr;
  Poller* poller_ = nullptr;
  std::optional<Bells> bells_;

  Id watches_made_ = 0;
  std::map<Id, std::string> leases_;
  std::map<std::string, Subject> subjects_;
  Signal added_{scheduler_};
  Time opened_at_ = kLongAgo;  // When a lease last became open to all.
  Bells::Set rung_;
  Signal opened_{scheduler_};  // Or rung.
  Batcher<bool> starts_{scheduler_, [this] { return start(); }};
  Time next_search_ = kLongAgo;
  NewestTerms told_{Notebook::Kind::kTold};
  Tasks tasks_;
};

}  // namespace tenure
