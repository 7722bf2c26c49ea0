#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "base/scheduler.h"
#include "protocol/layout/header.h"

namespace tenure {

// How many writes may be queued with an abandoned one, the most first.
enum class Backlog : uint8_t {
  kAHosts,      // All that a dead host or holder had in flight: Disks::deepest_queue.
  kOneSession,  // Those ahead of one of this daemon's, on a session that guests share: 128.
  kFew,         // Under DrainCheck::kFewWrites.
};
inline constexpr std::array kBacklogs{Backlog::kAHosts, Backlog::kOneSession, Backlog::kFew};

// Turns rounds of probes into the answer to "has this disk drained since then?".
//
// A probe is a write, because an array may serve reads from its cache while its writes hang. A
// round is several probes sent together, once the last round has been answered. A write that is
// still queued has been overtaken by every round. Even in a queue that is served in random order,
// it outlasts a round of m with a chance of only 1/(m + 1), so each round scores log2(m + 1).
//
// The disk has drained once consecutive rounds have scored kScore, over at least `drain` and four
// times the slowest of them. They must also have had more probes than there can be abandoned
// writes, since an array that serves hosts by turns takes one of those for each probe.
//
// A round that takes far longer than its neighbours has met a stall, in which an abandoned write
// came no nearer its end. Neither it nor the pause before it counts towards `drain`. Nor does a
// pause that is long enough to hide a stall.
class DrainCheck {
 public:
  static constexpr double kScore = 40;
  // Its score alone takes this many probes.
  static constexpr size_t kFewWrites = 40;

  explicit DrainCheck(Duration drain = kDrain, Backlog backlog = Backlog::kAHosts,
                      size_t queue_bound = kLeastQueueBound);

  // From now on a check takes more probes than that too.
  void outlast(size_t writes) { least_probes_ = std::max(least_probes_, writes + 1); }

  // How many probes the next round should have at most: fewer while some fail.
  size_t round_size() const { return round_size_; }
  // The same, if a round of the narrower kind could have only `room`.
  size_t round_size(size_t room) const;
  // Notes a round in which every probe succeeded.
  void passed(size_t probes, Time sent, Time answered);
  // A round in which any probe failed counts for nothing, and neither does the time around it.
  void failed();
  // Rounds count together only if they were sent on one connection.
  void restart() { rounds_.clear(); }

  // Whether every write that was abandoned before `time` has ended.
  bool drained_since(Time time) const { return time <= drained_; }
  // When the next round should go, for the check since `time` to pass as soon as it can.
  Time next_round(Time time) const;
  // Whether the last round was slow and came after a pause. Only one that follows it at once can
  // show whether it met a stall.
  bool needs_a_sequel() const;
  // How long a check may be expected to take, on a disk with that delay.
  static Duration length(Duration drain, Duration delay);

 private:
  struct Round {
    size_t probes;
    Time sent;
    Time answered;
    Duration pause;    // How much of the time since the round before counts.
    Duration silence;  // From the answer before to this one.
    bool stalled = false;

    Duration length() const { return answered - sent; }
    bool may_have_stalled() const;
    bool stalled_beside(const Round& other) const;
  };
  // The rounds from one of them to the newest.
  struct Run {
    double score = 0;
    size_t probes = 0;
    Duration span{};
    Duration served{};  // The span, less its stalls.
    Duration slowest{};

    void prepend(const Round& round, const Round* next, bool next_is_last);
    Duration time_left(Duration drain) const;
  };

  void mark_stalls();
  Duration longest_pause(Time since) const;

  Duration drain_;
  size_t least_probes_;
  size_t full_round_;
  size_t round_size_;
  std::deque<Round> rounds_;
  bool interrupted_ = false;
  Time drained_ = kLongAgo;
};

// One round: single sectors of `scratch` that are not neighbours, so that no layer can merge them.
// Their contents are random, so that no array can skip them as duplicates.
std::vector<Extent> make_probes(Scheduler& scheduler, Range scratch, size_t count);

}  // namespace tenure
