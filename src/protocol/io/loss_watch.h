#pragma once

#include <algorithm>

#include "protocol/io/disks.h"
#include "protocol/time_to_ripen.h"

namespace tenure {

// What this host's own pulses prove about one disk: until when it has had no *long rollback*, which
// is one that erases the time to ripen of writes or more.
//
// A pulse that is read back shows that no long rollback came between its acknowledgement and the
// read, as far as that time after it was sent. Such spans overlap while pulses are on time.
// Where they do not, there is a *gap*, in which a long rollback would have gone unnoticed.
class LossWatch {
 public:
  // The recent gaps, taken together.
  struct Gaps {
    Time began = kLongAgo;
    Time ended = kLongAgo;
  };

  // What verdicts need to know of earlier connections and daemons.
  struct Past {
    Time unsure = kLongAgo;        // No long rollback has gone unnoticed since then.
    Time last_written = kLongAgo;  // When the newest pulse that was acknowledged was sent.
  };

  // For the first pulse on a connection. Its last pulse on the one before is read back too, so a
  // brief break hides no long rollback.
  void start(Time now, const Disks& disks) {
    past_ = past(disks);
    if (past_.last_written + time_to_ripen(disks.timers()) < now) past_.unsure = now;
    until_ = last_sent_ = now;
  }
  void note_written(Time sent) { past_.last_written = std::max(past_.last_written, sent); }
  Past past(const Disks& disks) const {
    const bool was_read =
        until_ == kLongAgo || past_.last_written <= last_sent_ + time_to_ripen(disks.timers());
    return {std::max({past_.unsure, gaps_.ended, was_read ? kLongAgo : past_.last_written}),
            past_.last_written};
  }
  void resume(const Past& past) { past_ = past; }
  void note_intact(Time sent, Time acknowledged, Time read, const Disks& disks) {
    if (acknowledged > until_) {
      const Gaps earlier = std::exchange(gaps_, with_gap(acknowledged, disks));
      if (earlier.began != gaps_.began) older_gaps_ended_ = earlier.ended;
    }
    until_ = std::max(until_, std::min(read, sent + time_to_ripen(disks.timers())));
    last_sent_ = std::max(last_sent_, sent);
  }

  // The latest that one can have come unnoticed before this connection's first pulse. Recovery is
  // no proof against that: a voucher's host may have had a gap, and an audit ends before the join.
  Time unwatched_until() const { return past_.unsure; }
  // But for that and the gaps, no long rollback came before this.
  Time until() const { return until_; }
  // A read-back that is overdue counts as a gap that has yet to end.
  Gaps gaps(Time now, const Disks& disks) const {
    return until_ + time_to_ripen(disks.timers()) < now ? with_gap(now, disks) : gaps_;
  }

  // A peer that has just started goes by this, through Pulse::watched. It is how long this host has
  // had no gap on a connection that was `opened` then, and that a loss would have ended. It says
  // nothing of the last `word_lag`.
  Duration watched_for(Time opened, Time now, const Timers& timers) const {
    const Time since = std::max({past_.unsure, gaps_.ended, opened});
    return until_ + word_lag(timers) >= now && since < now ? now - since : 0s;
  }
  static Duration word_lag(const Timers& timers) { return timers.renew + 500ms; }

  // The latest that a long rollback can have come unnoticed, if it went back to before `time`.
  Time unsure_until(Time time, Time now, const Disks& disks) const {
    const Gaps recent = gaps(now, disks);
    return std::max(past_.unsure, recent.began < time ? recent.ended : kLongAgo);
  }
  // Whether one that came after `time`, and went back to about then, can have gone unnoticed.
  bool has_a_gap_at(Time time, Time now, const Disks& disks) const {
    const auto spans = [&](const Gaps& some) {
      return some.began < time + time_to_ripen(disks.timers()) && some.ended >= time;
    };
    return std::max(past_.unsure, older_gaps_ended_) >= time || spans(gaps_) ||
           spans(gaps(now, disks));
  }

 private:
  // Each host has renewed or been reset since a gap that is a fence time old.
  Gaps with_gap(Time end, const Disks& disks) const {
    const Gaps gap{last_sent_, end};
    if (gaps_.ended + disks.time_to_settle() < gap.began) return gap;
    return {gaps_.began, end};
  }

  Past past_;
  Time until_ = kLongAgo;
  Time last_sent_ = kLongAgo;  // Of the pulses that were read back.
  Gaps gaps_;
  Time older_gaps_ended_ = kLongAgo;
};

}  // namespace tenure
