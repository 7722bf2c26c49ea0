#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <queue>
#include <vector>

namespace tenure::disk {

// Works out, from one sender's acknowledged writes alone, how soon it could pass a drain check. A
// stand-in array must land the writes that it holds back by then, and need not any sooner.
//
// A check needs rounds of writes, each sent after the last was answered. A round of m scores
// log2(m + 1), and they must score 40 over at least 2 s. An array cannot tell rounds from other
// writes, so this gives the most credit that any choice of rounds could have earned.
//
// It shares no code and no constants with the protocol, so that a change there is noticed.
class DrainWitness {
 public:
  using Time = std::chrono::nanoseconds;  // From any origin.

  static constexpr double kScore = 40;
  // A check for a holder's or another host's writes needs this many. A host's check for its own
  // needs fewer, and for its pulse only the score.
  static constexpr uint64_t kWritesForAnImage = 257;
  static constexpr uint64_t kWritesForItsOwn = 150;
  static constexpr Time kSpan = std::chrono::seconds(2);
  // A silence holds at most one pause, of which 0.25 s count, and parts of two rounds, each of
  // which lasts a quarter of the span at most. So no span can owe more than this to one silence.
  static constexpr Time kMostForASilence = std::chrono::milliseconds(1250);

  // What to remember of a write until it is acknowledged.
  struct Sending {
    Time at{};
    double score = 0;
    uint64_t answers = 0;
  };

  DrainWitness() = default;
  explicit DrainWitness(uint64_t least_writes) : least_writes_(least_writes) {}

  Sending on_send(Time now) const { return {now, score_, answers_}; }
  // Returns the latest time at which a check may have begun that this answer lets pass, or
  // Time::min().
  Time on_acknowledge(Sending write, Time now);

 private:
  static constexpr size_t kLargestRound = 63;

  // A write that may be the first of a check.
  struct Start {
    Sending write;
    Time span;  // When it was answered.

    bool operator<(const Start& other) const { return write.answers > other.write.answers; }
  };

  bool has_had_enough_rounds(const Sending& first) const;
  void raise_score(double at_sending);

  uint64_t least_writes_ = 0;
  // These count from the sender's first write.
  double score_ = 0;
  uint64_t answers_ = 0;
  Time span_{};
  Time last_answer_{};
  std::vector<double> best_bases_;  // The highest scores at which answered writes were sent.
  std::deque<Start> too_recent_;
  std::priority_queue<Start> too_few_rounds_;  // The earliest sent first.
};

}  // namespace tenure::disk
