#pragma once

#include <functional>

#include "protocol/core/areas.h"

namespace tenure {

// Says when this host's ordinary ballots must stand aside: for a takeover, its own or the fleet's,
// or until it knows whether a disk has gone. Nothing here matters for safety.
//
// A claim that stood still would hold up its rivals, and make false suspects for a takeover. So
// those ballots withdraw, and begin again afterwards.
class RightOfWay {
 public:
  RightOfWay(Disks& disks, Roster& roster, Areas& areas)
      : disks_(disks), roster_(roster), areas_(areas) {}

  // While one lives, this host's ballots are urgent, and its other bids do not add to them.
  class Takeover {
   public:
    explicit Takeover(RightOfWay& way);
    Takeover(const Takeover&) = delete;
    ~Takeover();

   private:
    RightOfWay& way_;
    Disks::Hurry hurry_;
  };

  // Run these beside a ballot's round.
  Task<> stand_aside_if_a_disk_falls_silent();
  Task<> stand_aside_while_a_disk_rests();

  // A round waits for every disk that keeps up. This says whether it might have to rest on one of
  // those although a majority is quick, and so had better be urgent.
  bool might_rest_on_a_minority() const;

  // `on_clearing` tells when must_withdraw() becomes true.
  void open(std::function<void()> on_clearing);
  bool must_withdraw() const;
  // Returns once an ordinary ballot may begin.
  Task<> await_turn();
  // For a takeover whose wait can last a fence time on quick disks, as that for the wills can.
  Task<> let_lapse(std::optional<Takeover>& takeover);

 private:
  bool is_held_back() const;
  bool awaits_a_resting_disk() const;
  void clear();
  Task<> stand_aside(Task<> until);
  Task<> rest();
  Task<> keep_yielding();
  Task<> keep_the_way_clear();

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::function<void()> on_clearing_;
  size_t takeovers_ = 0;
  size_t pauses_ = 0;
  bool lagged_ = false;  // In the last round.
  Signal begun_{scheduler_};
  Signal ended_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
