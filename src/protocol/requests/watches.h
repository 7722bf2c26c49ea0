#pragma once

#include <functional>
#include <map>
#include <string>

#include "protocol/core/membership.h"
#include "protocol/requests/bells.h"
#include "protocol/requests/sightings.h"

namespace tenure {

// Tells this host's clients who holds the leases that they watch. Nothing here matters for safety.
//
// A holder's record is polled, as a waiter would. For a free lease only its bell is. A watcher's
// filter says what it watches, and it writes that before it reads the table. So either it sees a
// claim, or the claimant sees that the lease is watched, and rings when it wins.
class Watches {
 public:
  using Id = uint64_t;
  using Callback = std::function<void(const LeaseStatus&)>;

  explicit Watches(Disks& disks);

  // Watches are silent until this is called.
  void open(Roster& roster, Areas& areas, Membership& member, Poller& poller);

  Result<Id> add(const std::string& lease, Callback changed, FirstNews first);
  void remove(Id id);

  // This host has just won the lease.
  void announce(const std::string& lease);
  // The same, whether or not any host is known to watch it.
  void ring(const std::string& lease);

 private:
  struct Watcher {
    Callback changed;
    uint64_t awaits = 0;  // It is told nothing before that many refreshes have ended.
    std::optional<LeaseStatus> told;
  };
  struct Subject {
    void note_news();

    Signal changed;
    size_t bell = 0;
    bool has_news = false;
    std::map<Id, Watcher> watchers;
    Time last_watched = kLongAgo;
    bool open_to_all = false;
  };

  Task<> follow(std::string lease);
  void tell(Subject& subject, const Sightings& sightings, uint64_t refreshes);
  Task<bool> survey();
  Task<> keep_refreshing();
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
  Batcher<bool> surveys_;
  uint64_t refreshes_wanted_ = 0;
  uint64_t refreshes_begun_ = 0;
  uint64_t refreshes_ended_ = 0;
  NewestTerms told_{Notebook::Kind::kTold};
  Tasks tasks_;
};

}  // namespace tenure
