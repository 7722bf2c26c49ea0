#pragma once

#include "protocol/core/bid.h"
#include "protocol/io/disks.h"
#include "protocol/policy/ranks.h"

namespace tenure {

// How a bid has fared so far.
struct Manner {
  enum class Next {
    kFirstLook,
    kLookAtFront,  // Its turn in a takeover has come.
    kLook,
    kLookPastWaiters,  // Those ahead have had their chance.
    kClaim,
  };

  Next next = Next::kFirstLook;
  bool takes_over = false;  // Its last holder died.
  Time wait_ends = kNever;  // For its first look.
  Rank rank;                // In the last round of turns.
  Duration defers_for = 2s;
  Outcome deferred_to;  // For kLookPastWaiters.
  // Rivals wait for an open claim, so an urgent one stays so until it has won or is off the disks.
  std::unique_ptr<Disks::Hurry> hurry;
};

}  // namespace tenure
