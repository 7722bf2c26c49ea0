#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/api.h"
#include "protocol/core/sight.h"
#include "protocol/layout/named_disks.h"

namespace tenure {

// How one attempt at a lease ended.
struct Outcome {
  enum class Kind {
    kWon,
    kHeld,       // Or shared, by `host`, which is not known to be dead.
    kContended,  // `host` is claiming it too.
    kOffered,    // By `host`, to whoever presents its generation.
    kQueued,     // `host` has waited longer.
    kUndrained,  // The holder on `host` (ID 0 if unknown) is gone, but may have writes in
                 // `undrained`.
    kAbandoned,  // Its holder on `host` has ended, and `host` may still send writes to `undrained`.
    kOutdated,   // The generation presented is not on offer, and never will be.
    kForbidden,  // It is on offer, in another user's name.
    kFull,
    kUnripe,  // It has won, but on too few disks to be granted yet: see Ripening.
  };

  Kind kind = Kind::kContended;
  Holder host;            // For kWon, this host.
  Stamp seen;             // The record of `host` that showed it.
  Generation ticket = 0;  // Of its entry, or 0 if the entry could not be read.
  uint32_t changes = 0;   // Of that record.
  DiskSet undrained;
  EntryState state = EntryState::kClaiming;  // Of its entry.
  Phase phase = Phase::kGranted;             // Likewise.
  // For kUndrained by a live host: this host's own drain checks count if they began after this.
  std::optional<Time> checks_since;
  bool unmapped = false;        // For kUndrained: nobody has said which disks have the image.
  bool unconfirmed = false;     // It names a holder by a record that may be older than the bid.
  bool blind = false;           // For kUndrained: no holder is known, but one cannot be ruled out.
  bool partly_drained = false;  // For kUndrained: a bid with fewer disks may wait no more.
  bool by_cohort = false;       // For kQueued: `ticket` is only in the same Cohort as its own.
  HostId stray = 0;             // For kUndrained: a stray of this ID may even be running.

  bool awaits_drain() const { return kind == Kind::kUndrained || kind == Kind::kAbandoned; }
  bool names_a_holder() const {
    return kind == Kind::kHeld || kind == Kind::kOffered || kind == Kind::kAbandoned;
  }
  // Of two hosts that want a lease, the lower goes first.
  std::pair<Generation, HostId> seniority() const { return {ticket, host.id}; }
};

// An earlier holder whose writes may not have ended.
struct EarlierWriter {
  Outcome shown;           // How a refusal names it.
  NamedDisks image_disks;  // Where it wrote, or every disk if that is unknown.
  DiskSet undrained;       // Where its writes are not known to have ended.
  DiskSet connected;       // As in Entry.
};

// Anybody can read an offer's generation in the status, so presenting it proves no right to it.
inline bool may_take(uint32_t user, uint64_t offered_by) { return user == 0 || user == offered_by; }

// One request's pursuit of a lease, from its first attempt until it is closed.
struct Bid {
  enum class Stage { kIdle, kAwaitingDrain, kQueued, kClaiming, kWon };
  // Of the claim that it has open. See Ripening.
  struct Ripeness {
    Time claimed;   // The disks of its first round had acknowledged it by then.
    Time searched;  // That round had ended by then.
    // The marks had been read by then too. Only an earlier rollback can have hidden a grant.
    Time looked = kNever;
    uint64_t version = 0;      // Of the Mirror.
    DiskSet used;              // By any of its rounds.
    HostId unheard_giver = 0;  // Its offer was open in the first round, and it has yet to check in.
    int later_rounds = 0;
    Time ripe_at = kLongAgo;  // When the last of those began, if the claim was due by its age.
    bool is_ripe = false;
  };

  Bid(const std::string& lease, const AcquireRequest& request, DiskSet image_disks,
      Generation ticket)
      : lease(lease),
        key(LeaseKey::of(lease)),
        image_disks(image_disks),
        waits(request.wait > 0s),
        presents(request.presents),
        shared(request.shared),
        value(request.value),
        user(request.takes_back ? 0 : request.user),
        overtakes(request.overtakes),
        is_for_a_repair(request.is_for_a_repair),
        pid(request.pid),
        ticket(ticket) {}

  Filter::Positions as(EntryState state) const { return Filter::positions(key, state); }
  // The state of its entry at that stage.
  EntryState state_at(Stage next) const {
    if (next == Stage::kAwaitingDrain) return EntryState::kAwaitingDrain;
    if (next == Stage::kQueued) return shared ? EntryState::kAwaitingShare : EntryState::kWaiting;
    if (next == Stage::kWon) return shared ? EntryState::kSharing : EntryState::kHeld;
    return shared ? EntryState::kClaimingShare : EntryState::kClaiming;
  }
  // Those of its image disks on which an earlier holder's writes may be in its way.
  DiskSet drains() const { return image_disks & ~drained; }
  // Whether winning uses an offer up.
  bool takes_offer() const { return presents != 0 && !shared; }

  const std::string& lease;
  const LeaseKey key;
  const DiskSet image_disks;
  const bool waits;
  const Generation presents;
  const bool shared;
  const std::string value;
  const uint32_t user;
  const bool overtakes;
  const bool is_for_a_repair;
  const uint32_t pid;
  const Generation ticket;

  // The generation with which this host already shares the lease. Such a bid only adds its
  // image disks to the entry.
  Generation joins = 0;
  DiskSet shared_disks;  // Those that the share's granted readers name.
  Stage stage = Stage::kIdle;
  bool urgent = false;        // Its claim is a presenter's or a takeover's.
  bool lacks_wills = false;   // It has won, but this host cannot tell whether the lease is lost.
  bool has_paused = false;    // It has called AcquireRequest::on_winning.
  bool queues = false;        // A claim that yields keeps its place in line.
  std::vector<Outcome> line;  // The waiters ahead of it when it last looked, the nearest first.
  size_t unread = 0;          // How many more may have been ahead of those.
  std::optional<Outcome> oldest;  // Of those, and of any that it no longer queues behind.
  std::set<HostId> behind;        // Hosts that asked after it did, and need not be read again.
  bool has_read_table = false;    // From a majority, so that no record is older than the bid.
  HostId confirmed = 0;           // The same goes for this host's record.
  Duration round{};               // How long its last write and read of the table took.
  Generation generation = 0;
  Sight sight;                   // From the search that followed its claim, or a later look.
  std::vector<HostId> suspects;  // May have claimed or held it when our claim became durable.
  std::vector<HostId> hidden;    // Their records could not be read then.
  bool reads_again = false;      // Once those suspects have gone, for readers that have ended.
  Time blind_since = kLongAgo;   // As Disks said then.
  std::vector<EarlierWriter> writers;
  Ripeness ripeness;
  Time won_at;
  bool shown_as_won = false;
  Time keeps_claim_until;     // Once it has won, and waits for their writes. It may be put off.
  HostId giver = 0;           // Was seen to offer the generation presented.
  DiskSet drained;            // For the giver's grant, or the share's that it joins.
  Generation taken = 0;       // Offers up to this generation have been taken.
  Generation offer_date = 0;  // As in Entry.
  bool offer_is_clean = false;
  bool found_offer = false;    // Its ballot has shown the generation presented to be on offer.
  bool may_be_taken = false;   // By a dead host whose area could not be read.
  Generation must_exceed = 0;  // The highest floor or generation that a suspect has shown.
};

}  // namespace tenure
