#include "protocol/policy/can_vote.h"

#include "base/on_exit.h"

namespace tenure {
namespace {

// Enough for the audit of a disk that has reconnected.
constexpr Duration kKeepsClaimsWithNoVote = 2s;
constexpr Duration kLookEvery = 1s;
constexpr Duration kLongestQuickRead = 2s;
// On a crowded array the table comes a sliver at a time.
constexpr int kMostRoundTrips = 200;

}  // namespace

bool CanVote::can_vote() const {
  return !is_stuck() && disks_.is_majority(disks_.trusted() & disks_.answering());
}

bool CanVote::has_renewed_since(Time time) const { return member_.date() > time; }

// If its writes fail too, it could not withdraw anything.
Task<> CanVote::follow(std::function<void()> on_sidelined) {
  const auto votes = [this] { return can_vote(); };
  for (;;) {
    co_await disks_.changed().until([this] { return !can_vote(); });
    const Time lost = scheduler_.now();
    while (!can_vote() && !disks_.is_majority(disks_.answering()) && !has_renewed_since(lost))
      co_await disks_.changed().wait(scheduler_.now() + kLookEvery);
    const Duration grace = is_stuck() ? 0s : kKeepsClaimsWithNoVote;
    if (co_await disks_.changed().until(votes, scheduler_.now() + grace)) continue;
    sidelined_ = true;
    on_sidelined();
    co_await disks_.changed().until(votes);
    sidelined_ = false;
  }
}

// A stall holds up renewals too, so only one that overtakes the read by far shows it to be stuck.
// It ends by being cancelled.
Task<> CanVote::time_a_read() {
  const Time began = scheduler_.now();
  Duration latency{};
  do {
    co_await scheduler_.sleep(kLookEvery);
    latency = std::max(latency, disks_.latency_in_a_crowd());
    // A ballot waits for each disk that keeps up, and for a slower one if those are too few. The
    // slowest of them sets its pace.
    if (!scheduler_.defends("a-slow-minority-makes-no-read-stuck")) continue;
    const DiskSet up = disks_.keeping_up();
    for (const size_t place : places_in(disks_.is_majority(up) ? up : disks_.answering()))
      latency = std::max(latency, disks_[place].latency());
  } while (!has_renewed_since(began + kLongestQuickRead + kMostRoundTrips * latency));
  co_await scheduler_.sleep(kLookEvery);
  scheduler_.reached("ballots: a read of the table is stuck");
  ++stuck_reads_;
  const OnExit ended([this] {
    --stuck_reads_;
    disks_.changed().notify();
  });
  disks_.changed().notify();
  for (;;) co_await scheduler_.sleep(1h);
}

}  // namespace tenure
