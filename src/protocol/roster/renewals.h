#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/layout/pulse.h"
#include "protocol/timers.h"

namespace tenure {

// How late, by this host's clock, another host's last renewal can be dated.
//
// Nobody can see a pulse before its date. A host sends the next only once a majority has the last,
// so only the newest is in doubt: it counts only if a majority had it before its host's expiry.
class Renewals {
 public:
  // The same, for a notebook. Its times stay true throughout the boot.
  struct Note {
    uint64_t epoch;
    uint64_t renewal;
    std::array<Time, 4> bounds;
    Time previous;
    uint64_t expired;  // 0 or 1, or else the time of silent_at() too.
    Duration age;
    Span span;
  };

  Renewals() = default;
  explicit Renewals(const Note& note)
      : stamp_{static_cast<Epoch>(note.epoch), note.renewal},
        age_(note.age),
        span_(note.span),
        bounds_(note.bounds),
        previous_(note.previous),
        expired_(note.expired != 0),
        silent_at_(note.expired > 1 ? Time(Duration(note.expired)) : kNever) {}
  Note note() const {
    const uint64_t silent = std::max<int64_t>(silent_at_.time_since_epoch().count(), 1);
    return {stamp_.epoch, stamp_.version, bounds_, previous_, expired_ ? silent : 0, age_, span_};
  }

  // The epoch that the rest is about.
  Epoch epoch() const { return stamp_.epoch; }
  Stamp stamp() const { return stamp_; }
  // No pulse that has been seen is dated later than this.
  Time newest() const { return std::ranges::min(bounds_); }
  // The same, leaving out the newest while it is in doubt, or if it came too late.
  Time last_counted() const { return std::min(newest(), previous_); }
  // Neither of those two lasts longer. Until a pulse has been seen, that is a claim's span.
  Span span(Span of_a_claim) const { return span_ != Span() ? span_ : of_a_claim; }
  bool doubts_newest() const { return previous_ != kNever && !expired_; }
  bool has_expired() const { return expired_; }
  // The disks that have answered the reads which proved that.
  DiskSet heard_at_expiry() const { return expired_ ? heard_at_expiry_ : DiskSet(); }
  // When the first read began that found no later pulse after the expiry, or kNever.
  Time silent_at() const { return silent_at_; }
  void note_silence(Time read) { silent_at_ = std::min(silent_at_, read); }
  // Since when this host has waited for a better placed peer to watch the host: see witnesses.h.
  Time unwatched_since() const { return unwatched_since_; }
  void set_unwatched_since(Time time) { unwatched_since_ = time; }

  // Renewal 0 is dated before the claim, so a record or a closed door will do to start the clock.
  void note_claim(Incarnation host, Time now) {
    if (host > stamp_.incarnation()) start({.stamp = Stamp::of(host)}, now);
  }

  void note_pulse(const Pulse& pulse, Time now) {
    if (pulse.stamp <= stamp_) return;
    const Duration unseen = pulse.age - pulse.interval - std::exchange(age_, pulse.age);
    if (pulse.stamp != Stamp{stamp_.epoch, stamp_.version + 1}) {
      if (pulse.stamp.incarnation() != stamp_.incarnation() || unseen <= 0us)
        return start(pulse, now);
      // Most pulses go unseen, but their ages tell how long those in between took.
      move_bounds(unseen);
      expired_ = false;
    }
    // A host that had expired cannot have sent two more.
    expired_ = expired_ && previous_ == kNever;
    previous_ = newest();
    // A pulse that a disk served late, or that this host saw late, is dated by the last few. No
    // more are taken on the other host's word, so that an error in its clock is soon forgotten.
    std::shift_right(bounds_.begin(), bounds_.end(), 1);
    move_bounds(pulse.interval);
    bounds_.front() = now;
    span_ = pulse.span;
    stamp_ = pulse.stamp;
    unwatched_since_ = kLongAgo;
    silent_at_ = kNever;
  }

  // One of these, for a read that started after the expiry: a majority may have had the newest
  // pulse in time, or a majority lacked every pulse after those that count.
  void accept_newest() { previous_ = kNever; }
  void note_expiry(DiskSet heard = {}) {
    heard_at_expiry_ = expired_ ? heard_at_expiry_ | heard : heard;
    expired_ = true;
  }

 private:
  void start(const Pulse& pulse, Time now) {
    *this = {};
    stamp_ = pulse.stamp;
    age_ = pulse.age;
    span_ = pulse.span;
    bounds_.fill(now);
  }

  void move_bounds(Duration later) {
    for (Time& bound : bounds_) bound += later + drift_allowance(later);
  }

  Stamp stamp_;
  Duration age_{};
  Span span_;
  // The newest pulse's date is no later than any of these, one from each sighting.
  std::array<Time, 4> bounds_{kNever, kNever, kNever, kNever};
  Time previous_ = kNever;
  bool expired_ = false;
  DiskSet heard_at_expiry_;
  Time silent_at_ = kNever;
  Time unwatched_since_ = kLongAgo;
};

}  // namespace tenure
