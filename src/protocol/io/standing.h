#pragma once

#include <string>

#include "base/scheduler.h"
#include "protocol/layout/voucher.h"

namespace tenure {

// How far one disk counts for this host. Any new connection may lead to a disk that has lost
// writes, so each climbs these states, and goes down only by starting again:
//
//     kAway -> kUnverified -> kTrusted -> kCachedBlind -> kCached
//
// kStale and kUnshared hide any state but kAway. A disk that stops being stale is unverified, and
// one that stops being unshared is where it was. While trust is withheld, none shows above
// kUnverified.
class Standing {
 public:
  enum class State {
    kAway,         // It is not connected, or not this cluster's disk for its place.
    kStale,        // Some host has caught it losing writes, or it is new.
    kUnshared,     // A peer's disk in this place is another: see Divergence.
    kUnverified,   // Writes to it count, and reads do not.
    kTrusted,      // It votes: its records count. See Recovery.
    kCachedBlind,  // So do its flags and notes, but only for a host that is blind: see
                   // Disks::takes.
    kCached,       // They count for any host.
  };

  Standing(Scheduler& scheduler, Signal& changed) : scheduler_(scheduler), changed_(changed) {}

  State state() const;
  // It rises whenever the disk starts again. What was found out before then is void.
  uint64_t era() const { return era_; }
  // Even if a doubt hides that.
  bool audited() const { return reached_ >= State::kTrusted; }
  bool in_doubt() const { return stale_ || unshared(); }
  // What this host's pulses on the disk say.
  Voucher voucher() const { return in_doubt() || withheld_ ? Voucher::kNone : voucher_; }
  CacheVoucher cache_voucher() const;
  uint64_t vouchers_taken() const { return vouchers_taken_; }
  // Trust that rests on no comparison of every disk is *blind*. The disk may have lost all trace of
  // a dead holder, whose writes can land until a drain check that begins after this time.
  Time blind_since() const { return blind_since_; }
  bool is_blind() const { return blind_since_ != kLongAgo; }
  // When this era learnt that some host's connection had lasted that fence time, or kNever.
  Time settled_for_a_peer(Duration fence) const {
    return word_.era == era_ && word_.fence >= fence ? word_.heard : kNever;
  }
  void note_a_settled_peer(Duration fence) {
    if (settled_for_a_peer(fence) == kNever) word_ = {era_, fence, scheduler_.now()};
  }

  // The transitions. `fully` is whether one rests on a comparison of every disk.
  void start_again(bool usable);
  void pass_audit(bool fully);
  void vouch(bool fully);
  void take_voucher(bool fully);
  void vouch_for_cache(CacheVoucher voucher);
  void doubt_the_cache();
  void withhold_trust(bool withheld);

  bool stale() const { return stale_; }
  void set_stale(bool stale);

  // What is known of an unshared disk, for as long as it is one.
  struct Split {
    std::string peer;
    bool disowned = false;     // It is this host that has the wrong disk.
    bool has_company = false;  // Most hosts have renewed on it since, so the peer has strayed.
    bool uncontested = false;  // None of the peers that named it is running.
  };
  const Split& split() const { return split_; }
  bool unshared() const { return !split_.peer.empty(); }
  // A first pulse on it would make peers doubt their own, unless they have been told or are gone.
  bool is_avoided() const { return unshared() && !split_.disowned && !split_.uncontested; }
  void set_unshared_with(std::string peer);
  void note(bool Split::* finding);

 private:
  void climb(State next);

  Scheduler& scheduler_;
  Signal& changed_;
  State reached_ = State::kAway;
  Voucher voucher_ = Voucher::kNone;
  uint32_t laggards_ = 0;
  bool withheld_ = false;
  bool stale_ = false;
  Split split_;
  uint64_t era_ = 0;
  uint64_t vouchers_taken_ = 0;
  struct {
    uint64_t era = 0;
    Duration fence{};
    Time heard = kNever;
  } word_;
  Time blind_since_ = kLongAgo;  // It outlasts the era, as what was read then does.
};

}  // namespace tenure
