#include "protocol/policy/right_of_way.h"

#include "base/on_exit.h"
#include "protocol/io/queued_reads.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr Duration kQuick = 10ms;
constexpr Duration kSilent = 150ms;
constexpr Duration kLapsesAfter = 1s;
constexpr Duration kProlongEvery = 250ms;

}  // namespace

RightOfWay::Takeover::Takeover(RightOfWay& way) : way_(way), hurry_(way.disks_) {
  if (way_.takeovers_++ == 0 && way_.must_withdraw()) way_.clear();
  way_.areas_.finder().set_taking_over(true);
  way_.begun_.notify();
}

RightOfWay::Takeover::~Takeover() {
  if (--way_.takeovers_ > 0) return;
  way_.areas_.finder().set_taking_over(false);
  way_.ended_.notify();
}

Task<> RightOfWay::let_lapse(std::optional<Takeover>& takeover) {
  do {
    co_await scheduler_.sleep(kLapsesAfter);
  } while (disks_.slow().any());
  takeover.reset();
}

Task<> RightOfWay::stand_aside(Task<> until) {
  ++pauses_;
  const OnExit ended([this] {
    --pauses_;
    ended_.notify();
  });
  clear();
  co_await until;
}

// Each host must wait once for a disk that has gone. With their claims open, those that want one
// lease would do so in turn.
Task<> RightOfWay::stand_aside_if_a_disk_falls_silent() {
  const auto is_lone_laggard = [this] {
    // In a crowd every disk is late, and one of them is the first to seem silent.
    const DiskSet prompt =
        disks_.where([this](size_t d) { return disks_[d].delay() < kSilent / 2; });
    const DiskSet silent = disks_.where([this](size_t d) { return disks_[d].delay() >= kSilent; });
    const DiskSet quick = disks_.where([this](size_t d) { return disks_[d].latency() < kQuick; });
    return disks_.is_majority(disks_.usable() & prompt & ~disks_with_queued_reads(disks_)) &&
           (disks_.keeping_up() & quick & silent).any();
  };
  const bool lagged_before = std::exchange(lagged_, false);
  do {
    co_await scheduler_.sleep(kLookEvery);
  } while (!is_lone_laggard());
  lagged_ = true;
  // A disk that is late in every round must not cost every ballot its claim.
  if (lagged_before) co_return;
  co_await stand_aside([](Scheduler& scheduler) -> Task<> {
    co_await scheduler.sleep(Link::kLongestLag);
  }(scheduler_));
}

// Any answer that is not quick may begin a rest, on a disk that the round must wait for although a
// majority could go on.
Task<> RightOfWay::stand_aside_while_a_disk_rests() {
  const auto rest_ends = [this]() -> Task<> {
    while (awaits_a_resting_disk()) co_await scheduler_.sleep(kLookEvery);
  };
  for (;;) {
    co_await scheduler_.sleep(kLookEvery);
    if (awaits_a_resting_disk()) co_await stand_aside(rest_ends());
  }
}

bool RightOfWay::awaits_a_resting_disk() const {
  const DiskSet resting = disks_.where([this](size_t d) {
    const IoQueue& queue = disks_[d].queue();
    return queue.is_resting() && queue.backlog(Lane::kBallot) > 0us;
  });
  return (resting & disks_.keeping_up()).any() && !is_held_back();
}

bool RightOfWay::might_rest_on_a_minority() const {
  return disks_[0].queue().is_takeover_on() && (disks_.keeping_up() & disks_.slow()).any() &&
         disks_.is_majority(disks_.usable() & ~disks_.slow());
}

void RightOfWay::open(std::function<void()> on_clearing) {
  on_clearing_ = std::move(on_clearing);
  tasks_.spawn(keep_yielding());
  tasks_.spawn(keep_the_way_clear());
}

bool RightOfWay::must_withdraw() const {
  return pauses_ > 0 || (takeovers_ > 0 && !disks_.is_majority(disks_.usable() & ~disks_.slow()));
}

Task<> RightOfWay::await_turn() {
  co_await ended_.until([this] { return pauses_ == 0 && takeovers_ == 0; });
}

// Whether every majority has a disk on which ballots rest for a takeover.
bool RightOfWay::is_held_back() const {
  const DiskSet resting = disks_.where([this](size_t d) { return disks_[d].queue().is_resting(); });
  return resting.any() && !disks_.is_majority(disks_.answering() & ~resting);
}

void RightOfWay::clear() {
  areas_.drop_queued_reads();
  on_clearing_();
}

// The withdrawal's own answer may be quick, and must not bring the claims straight back.
Task<> RightOfWay::rest() {
  co_await scheduler_.sleep_until(disks_[0].queue().end_of_a_rest());
  while (is_held_back()) co_await scheduler_.sleep(kLookEvery);
}

Task<> RightOfWay::keep_yielding() {
  const IoQueue& queue = disks_[0].queue();
  for (;;) {
    co_await disks_.changed().until([&] { return queue.is_takeover_announced(); });
    co_await scheduler_.sleep(kLookEvery);
    if (is_held_back()) co_await stand_aside(rest());
  }
}

Task<> RightOfWay::keep_the_way_clear() {
  for (;;) {
    co_await begun_.until([this] { return takeovers_ > 0; });
    roster_.prolong_takeover();
    co_await scheduler_.sleep(kProlongEvery);
  }
}

}  // namespace tenure
