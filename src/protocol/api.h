#pragma once

// What callers ask of a Node, and what they get back.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/release.h"
#include "base/time.h"
#include "protocol/layout/step.h"
#include "protocol/timers.h"
#include "protocol/types.h"

namespace tenure {

// Leases whose names start so are Tenure's own.
inline constexpr std::string_view kOwnLeasePrefix = "tenure: ";

inline constexpr Generation kAnyGeneration = ~Generation{0};
inline constexpr std::string_view kNoRoomForWills =
    "the disks have no room for the list of lost leases. Grow them, and run `tenure maintain`";

// What a writer's offer carries to show which other offer was made with it, or 0 if none was.
using Tie = uint16_t;
inline constexpr Tie kMaxTie = 0x7fff;

struct AcquireRequest {
  std::string lease;
  // How long to keep trying, the join included. Zero makes one attempt.
  Duration wait{};
  // The disks that the holder writes to. A takeover returns only once they have drained the old
  // holder's writes. Empty for an election; unset means every disk.
  std::optional<DiskSet> image_disks;
  // For a handover: takes the lease only from the live host that offers this generation of it.
  // That may be this host, taking it back. The request waits while that generation is still held.
  Generation presents = 0;
  // Asks for a share, which keeps out only writers: requests that are not shared. The readers on
  // one host have one generation, above every earlier writer's and below every later one's. A
  // reader yields to a writer that has waited longer, unless it presents a share that is on offer.
  bool shared = false;
  // What observers are to read with this grant's generation. A share has none.
  std::string value;
  // An unprivileged user can take only an offer that was made in its name. 0 can take any.
  uint32_t user = 0;
  uint32_t pid = 0;  // Of the process that is to hold it. Only status uses it.
  // Its caller made the very offer that it presents, and may have been another user then.
  bool takes_back = false;
  // For a share that goes with a handover. Like a presenter, it yields to no writer that waits,
  // since that writer may be waiting for the giver.
  bool overtakes = false;
  // For a rescue: takes the lease only if it is lost at this generation. With kAnyGeneration it
  // need only be lost, and the grant is an ordinary one.
  Generation if_lost = 0;
  // Nobody will write under the grant, until it passes to the next privileged request here.
  bool reserves = false;
  // The grant may be released with no holder having heard of it. So a lost lease stays listed, and
  // this grant is not, until LostCalls::confirm.
  bool tentative = false;
  // It continues work that has begun, and would do harm if it stopped now. So no cordon refuses it.
  bool is_admitted = false;
  // Its holder has yet to start a guest. If that is lost, the grant is a rescue of it.
  bool starts_guest = false;
  // It only guards another spelling of an image. The next holder may not ask for it, so it is never
  // listed as lost.
  bool is_alias = false;
  // What such a request reserves passes only to another that is invited.
  bool is_invited = false;
  // A repair's own. Hosts that need the new disk are reset if it is late, so it does not ripen.
  bool is_for_a_repair = false;
  uint32_t power_cuts = 0;  // For a rescue: as in LostLease.
  // Its generation must be above those of the images that its caller has just won. So a reserved
  // grant gets a new one as it passes to this request. The rescuer goes on using the old.
  bool comes_last = false;
  // Called once the ballot is won. The lease shows only as claimed until the caller cancels or lets
  // it go on, and its generation is from after that. If the claim cannot be kept up meanwhile, the
  // request is refused. Not for a presenter.
  std::function<void(std::function<void()> go_on)> on_winning;
  // For one step of a longer call: when that call gives up. See time_to_give_up.
  std::optional<Time> gives_up_at;
};

struct Holder {
  HostId id = 0;
  Epoch epoch = 0;
  std::string host_name;
  Generation generation = 0;
  bool shared = false;
  uint32_t pid = 0;  // 0 if unknown.

  bool operator==(const Holder&) const = default;
};

// Of a host that is late with a renewal. Both are estimates, on which no verdict rests.
struct Silence {
  Duration length{};
  Duration moves_in{};  // Until its leases can move if it stays silent, or 0 if that is not known.
};

struct AcquireResult {
  enum class Outcome {
    kGranted,
    kBusy,         // Held, and the request did not wait.
    kTimeout,      // Still held when the wait ended.
    kUnavailable,  // Too few disks, a disk that has not drained, or this host has no ID.
    kOutdated,     // The generation presented is neither held nor on offer: the lease has moved on.
    kRefused,      // A bad name or disk number, or a limit.
  };

  Outcome outcome = Outcome::kUnavailable;
  Generation generation = 0;
  std::optional<Holder> holder;
  std::string reason;              // A sentence for the user, unless granted.
  DiskSet disks;                   // For kUnavailable: those that have not drained, or do not vote.
  std::optional<Silence> silence;  // Of the host that is in the way.
  bool clean = false;  // It took an offer that was clean on all its image disks: see Node.
};

// What is known of a holder's image writes when its lease is released.
enum class ImageWrites {
  kEnded,    // All acknowledged.
  kAborted,  // The holder is gone, so its image disks must drain first.
};

// Finds out whether this host has let go of all that its processes have sent to a disk's array, so
// that it can deliver none of it later. `done` gets false unless that is proved. It must not run
// from inside the call, nor after the node is destroyed.
using SessionCheck = std::function<void(size_t disk, std::function<void(bool dropped)> done)>;

// One grant or offer that a daemon took over from its predecessor.
struct Kept {
  std::string lease;
  Generation generation = 0;
  bool offered = false;

  auto operator<=>(const Kept&) const = default;
};

struct DiskStatus {
  enum class State {
    kOk,
    kDegraded,     // It is used, but some sectors cannot be read, or requests fail now and then.
    kUnreachable,  // No connection, or no answers.
    kUnverified,   // Newly connected, and not yet compared with the others.
    kStale,        // It lost writes, and is catching up.
    kEmpty,        // Not formatted: it needs `tenure disk repair`.
    kForeign,      // Another cluster's disk, or one of ours in the wrong place.
    kFailing,      // It answers, but this host's writes or reads fail or hang.
    kUnshared,     // It lacks what a peer wrote: one of the two hosts may have a snapshot.
  };
  static constexpr size_t kStates = static_cast<size_t>(State::kUnshared) + 1;

  std::string address;
  State state = State::kUnreachable;
  std::string detail;
  Vote vote = Vote::kVoting;
  bool is_kept_out = false;  // It does not return by itself.
  std::string progress{};    // What a vote on it that this host leads is waiting for.

  bool is_usable() const { return state == State::kOk || state == State::kDegraded; }
};

struct HostStatus {
  enum class State {
    kLive,  // Not known to be dead: its leases stand.
    kLeft,
    kDead,
    kUnknown,  // As kLive, but no host has been seen to renew, so all may have stopped long ago.
  };

  HostId id = 0;
  Epoch epoch = 0;
  std::string name;
  State state = State::kLive;
  Duration silence{};  // An estimate of how long ago it last renewed. No verdict rests on it.
  DiskSet lacks;       // As in its last pulse.
  bool cordoned = false;
  Span span;  // The same, as are the rest.
  ReleaseNumber release{};
  uint32_t leases = 0;
  DiskSet slow;
  // Both by the generation clock. The first moves on whenever the host's clock is set forward, so
  // it tells for how long the host has run, and not what came before its join.
  Generation joined_at = 0;
  Generation renewed_at = 0;
  // Its generation clock as it claimed its ID. That never changes, and every later generation of a
  // host that has seen it is higher.
  Generation boot = 0;
};

// What a new watch is told first. That it has no holder waits until no claim is undecided.
enum class FirstNews {
  kAtHand,  // What this host knows, which may lag behind the disks.
  kFresh,   // No older than a read of a majority that begins now.
};

struct LeaseStatus {
  enum class State {
    kFree,
    kDraining,  // Its last holder is gone, and its writes may still land on `undrained`.
    kClaimed,
    kEnding,  // A live host keeps it for a holder that has ended.
    kOffered,
    kShared,
    kHeld,
  };

  std::string lease;
  std::optional<Holder> holder;
  bool offered = false;
  std::string value;            // What `holder` published with that very generation.
  std::vector<Holder> readers;  // One for each host that shares it, by ID.
  // A grant returns before the write that marks it held, so any of these may have been granted it.
  std::vector<Holder> claimants;
  State state = State::kFree;
  std::string waits_for;  // Why nobody can be granted it yet, although its holder has ended.
  std::optional<Holder> last_holder;  // Whose writes those are, if that is known.
  DiskSet undrained;
  DiskSet image_disks;  // Of its holder, or of its readers.
  // Of its offer. Unset while no other host can take that, as when it is being taken back.
  std::optional<Tie> tie;

  bool operator==(const LeaseStatus&) const = default;
};

// What a status may leave out.
struct StatusScope {
  size_t most_listed = 0;     // Unless it is 0, no lease is listed if the hosts count more.
  bool only_holders = false;  // It need list no host that has none of the named leases.
};

struct ClusterStatus {
  std::optional<HostId> own_id;  // Unset until joined.
  // With this host's own span, once it has joined. Unset until a majority of disks has answered.
  std::optional<Timers> timers;
  Duration ride_out{};         // What this host rides out with those,
  Duration wanted_ride_out{};  // and what the operator asked for, or 0.
  Duration fence_limit{};
  HostId host_ids = 0;
  Step step;               // In force on this host.
  size_t own_entries = 0;  // How much of its room for leases this host is using.
  std::vector<DiskStatus> disks;
  std::vector<HostStatus> hosts;
  std::vector<LeaseStatus> leases;
  std::string problem;               // Why hosts and leases could not be read, if so.
  bool leases_are_left_out = false;  // There were more than the caller wanted listed.
};

}  // namespace tenure
