#pragma once

// One call for a lease, from its admission to its answer. Of a host's requests for one lease, at
// most one has the *turn*, and only that one has a bid.
//
//                 .------- has the turn -------.
//     kQueued <-->  kTrying <--> kBackingOff
//        ^             ^
//        |             v
//     kParked <---- kYielding
//
// Any of them can lose the turn, or become kRefused. A request ends by being answered or cancelled.

#include <functional>

#include "base/scheduler.h"
#include "protocol/core/bid.h"

namespace tenure {

struct OpenRequest {
  enum class State : uint8_t {
    kQueued,      // It waits for the turn.
    kTrying,      // Its bid looks for rivals, or runs a ballot.
    kBackingOff,  // Its bid waits for the obstacle to go.
    kYielding,    // The same, but a request that the obstacle may not concern can take the turn.
    kParked,      // One has. It queues again when there is news of the obstacle.
    kRefused,     // It has left the queue, and its answer is being made.
  };

  bool has_the_turn() const { return state >= State::kTrying && state <= State::kYielding; }
  bool lets_others_by() const { return state == State::kYielding || state == State::kParked; }
  // Whether its last attempt found that the share which it presents is not on offer yet.
  bool is_early() const {
    return asked.shared && asked.presents != 0 && obstacle &&
           obstacle->kind == Outcome::Kind::kHeld && obstacle->host.shared;
  }

  // Every transition. Any other is a bug.
  bool may_become(State next) const {
    using enum State;
    switch (next) {
      case kQueued:
        return state == kTrying || state == kBackingOff || state == kParked;
      case kTrying:
        return state != kTrying && state != kRefused;
      case kBackingOff:
      case kYielding:
        return state == kTrying && obstacle;
      case kParked:
        return state == kYielding;
      case kRefused:
        return state != kRefused;
    }
    return false;
  }

  AcquireRequest asked;
  Time deadline;
  std::function<void(AcquireResult)> done;
  Signal changed;
  bool is_a_step = false;           // Of a longer call, whose wait is not its own.
  State state = State::kQueued;     // Only Leases::advance changes it.
  Generation ticket = 0;            // From its first turn, and kept if it needs another.
  std::optional<Outcome> obstacle;  // How its own last attempt ended.
  Tasks unparker;                   // Runs while it is kParked.
};

}  // namespace tenure
