#pragma once

// What one host has of one lease. Its requests for the lease queue apart from this.
//
//     kNone --> kHeld --> kEnding --> kDraining --> kReleasing --> kNone
//                 | ^                                   ^
//                 v |                                   |
//               kOffered ---------> kClosing -----------+
//
//     kNone --> kShared <--> kDraining

#include <array>
#include <cstdint>

namespace tenure {

enum class LeaseState : uint8_t {
  kNone,
  kHeld,       // Granted to one holder, which may be writing.
  kShared,     // It has readers here, or open offers of their shares.
  kEnding,     // Its holder has ended, and the daemon cannot yet prove that its writes have.
  kDraining,   // Its holders have ended, and their writes may still be on the way or in an array.
  kOffered,    // Kept for whoever presents its generation.
  kClosing,    // Its offer is being withdrawn, and a majority of disks may still show it.
  kReleasing,  // Given up, and a majority of disks may still show it as held.
};
inline constexpr size_t kLeaseStates = 8;

constexpr const char* name_of(LeaseState state) {
  constexpr std::array<const char*, kLeaseStates> kNames{
      "none", "held", "shared", "ending", "draining", "offered", "closing", "releasing"};
  return kNames[static_cast<size_t>(state)];
}

// Every transition. Any other is a bug.
constexpr bool may_become(LeaseState from, LeaseState to) {
  using enum LeaseState;
  switch (from) {
    case kNone:  // A grant.
      return to == kHeld || to == kShared;
    case kHeld:  // The holder ends, or gives it up: with writes that failed, for a taker, or
                 // cleanly.
      return to == kEnding || to == kDraining || to == kOffered || to == kReleasing;
    case kEnding:  // The daemon gives it up for the holder, or keeps it for a parked guest.
      return to == kDraining || to == kOffered || to == kReleasing || to == kHeld;
    case kShared:  // The last reader goes. Some reader's writes may have failed.
      return to == kDraining || to == kReleasing;
    case kDraining:  // The image disks have drained, a writer needs none of those that are left, or
                     // a reader won just as the last one died.
      return to == kReleasing || to == kHeld || to == kShared;
    case kOffered:  // It is taken back, or closed.
      return to == kHeld || to == kClosing;
    case kClosing:  // A take-back may have won just as its offer was to be closed.
      return to == kReleasing || to == kDraining || to == kHeld;
    case kReleasing:  // A bid may have won just as the last reader went, or the last drain ended.
      return to == kNone || to == kShared || to == kHeld;
  }
  return false;
}

}  // namespace tenure
