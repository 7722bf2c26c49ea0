#include "protocol/io/drain_check.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "protocol/layout/filter.h"

namespace tenure {
namespace {

constexpr Duration kLongestPause = 250ms;
constexpr Duration kLongestPeriod = 240ms;
constexpr int kSpanPerSlowestRound = 4;
// Each new event wants a round at once, but the rounds that are kept must still span a drain.
constexpr int kMostRoundsInADrain = 100;
constexpr size_t kMostRoundsKept = 1024;
// A stalled round ends a silence of over kShortestStall, and takes kStallFactor times as long as
// one near it.
constexpr Duration kShortestStall = 500ms;
constexpr int kStallFactor = 32;
constexpr size_t kNeighbours = 3;
constexpr Duration kAtOnce = 10ms;

// For each Backlog. Full rounds reach the score and the probes together. More probes come in wider
// rounds, so that a slow disk needs no more of them, but a pulse may have to wait behind a round.
constexpr std::array<size_t, kBacklogs.size()> kFullRound{33, 15, 15};

size_t least_probes(Backlog backlog, size_t queue_bound) {
  constexpr size_t kPastOneSession = 150;
  if (backlog == Backlog::kAHosts) return queue_bound + 1;
  return backlog == Backlog::kOneSession ? kPastOneSession : DrainCheck::kFewWrites;
}

// The disk may have stalled unseen in a pause, and for the whole of it.
Duration counted_part_of(Duration pause) {
  return pause > kShortestStall ? 0us : std::min(pause, kLongestPause);
}

}  // namespace

DrainCheck::DrainCheck(Duration drain, Backlog backlog, size_t queue_bound)
    : drain_(drain),
      least_probes_(least_probes(backlog, queue_bound)),
      full_round_(kFullRound[static_cast<size_t>(backlog)]),
      round_size_(full_round_) {}

// A frozen host learns of an answer late, so a probe was served at some time between its sending
// and our seeing it. The span therefore leaves out the first round and the last.
void DrainCheck::Run::prepend(const Round& round, const Round* next, bool next_is_last) {
  score += std::log2(round.probes + 1);
  probes += round.probes;
  slowest = std::max(slowest, round.length());
  if (next == nullptr) return;
  const Duration added = next->pause + (next_is_last ? 0us : next->length());
  span += added;
  if (!next->stalled) served += added;
}

Duration DrainCheck::Run::time_left(Duration drain) const {
  return std::max(drain + drift_allowance(drain) - served, kSpanPerSlowestRound * slowest - span);
}

// The stall may have begun in the pause, so that the round met only its end.
bool DrainCheck::Round::may_have_stalled() const {
  return silence > kShortestStall && length() > kAtOnce;
}

bool DrainCheck::Round::stalled_beside(const Round& other) const {
  return may_have_stalled() && length() > kStallFactor * other.length();
}

void DrainCheck::mark_stalls() {
  Round& newest = rounds_.back();
  for (size_t back = 1; back <= kNeighbours && back < rounds_.size(); ++back) {
    Round& earlier = rounds_[rounds_.size() - 1 - back];
    earlier.stalled |= earlier.stalled_beside(newest);
    newest.stalled |= newest.stalled_beside(earlier);
  }
}

// Only a round that follows at once can show that a slow one met a stall. And on a disk that keeps
// stalling, only short pauses fit in between.
Duration DrainCheck::longest_pause(Time since) const {
  if (rounds_.back().may_have_stalled()) return 0us;
  const auto stalls = std::ranges::count_if(
      rounds_, [since](const Round& round) { return round.stalled && round.sent >= since; });
  return stalls > 1 ? std::min(drain_ / kMostRoundsInADrain, kLongestPeriod) : kLongestPeriod;
}

bool DrainCheck::needs_a_sequel() const {
  if (rounds_.empty() || interrupted_ || !rounds_.back().may_have_stalled()) return false;
  return rounds_.size() == 1 || rounds_.back().sent > rounds_.end()[-2].answered + kAtOnce;
}

size_t DrainCheck::round_size(size_t room) const {
  return std::min(round_size_, room * full_round_ / kFullRound.back());
}

void DrainCheck::failed() {
  interrupted_ = true;
  round_size_ = std::max<size_t>(round_size_ / 2, 1);
}

void DrainCheck::passed(size_t probes, Time sent, Time answered) {
  const bool follows = !std::exchange(interrupted_, false) && !rounds_.empty();
  const Time last_answer = rounds_.empty() ? sent : rounds_.back().answered;
  const Duration pause = follows ? counted_part_of(sent - last_answer) : 0us;
  rounds_.push_back({probes, sent, answered, pause, answered - last_answer});
  round_size_ = std::min(2 * round_size_ + 1, full_round_);
  if (rounds_.size() > std::max(kMostRoundsKept, least_probes_)) rounds_.pop_front();
  mark_stalls();

  Run run;
  for (auto first = rounds_.rbegin(); first != rounds_.rend(); ++first) {
    const auto later = first - rounds_.rbegin();
    run.prepend(*first, later > 0 ? &first[-1] : nullptr, later == 1);
    if (run.score < kScore || run.probes < least_probes_ || run.time_left(drain_) > 0us) continue;
    drained_ = first->sent;
    rounds_.erase(rounds_.begin(), first.base());
    return;
  }
}

// Of the runs that would do, the rounds serve the one that can end soonest. They are spread evenly
// over what is left of its span.
Time DrainCheck::next_round(Time time) const {
  if (rounds_.empty()) return kLongAgo;
  const Round& last = rounds_.back();
  const Duration each = last.length();
  Duration soonest = Duration::max();
  Duration pause = drain_ / kMostRoundsInADrain - each;
  Run run;
  for (auto first = rounds_.rbegin(); first != rounds_.rend() && first->sent >= time; ++first) {
    run.prepend(*first, first != rounds_.rbegin() ? &first[-1] : nullptr, false);
    const size_t probes_left = least_probes_ - std::min(run.probes, least_probes_ - 1);
    const auto rounds_left = static_cast<int64_t>(
        std::ceil(std::max(static_cast<double>(probes_left) / static_cast<double>(last.probes),
                           (kScore - run.score) / std::log2(last.probes + 1))));
    const Duration between = (rounds_left - 1) * each;
    const Duration left = std::max(run.time_left(drain_), between);
    if (left > soonest) continue;
    soonest = left;
    pause = (left - between) / rounds_left;
  }
  return last.answered + std::clamp<Duration>(pause, 0us, longest_pause(time));
}

// A round takes as long as its slowest probe.
Duration DrainCheck::length(Duration drain, Duration delay) {
  constexpr int64_t kRounds = 10;
  return std::max(drain, kRounds * delay * 3 / 2);
}

std::vector<Extent> make_probes(Scheduler& scheduler, Range scratch, size_t count) {
  const uint64_t stride = scratch.count / count;
  const uint64_t offset = scheduler.random() % (stride - 1);
  uint64_t noise = scheduler.random();
  std::vector<Extent> probes;
  for (size_t probe = 0; probe < count; ++probe) {
    Bytes bytes(kSectorBytes);
    for (size_t at = 0; at < kSectorBytes; at += sizeof noise) {
      const uint64_t word = scramble(++noise);
      std::memcpy(&bytes[at], &word, sizeof word);
    }
    probes.push_back(
        {scratch.first + probe * stride + offset, std::make_shared<const Bytes>(std::move(bytes))});
  }
  return probes;
}

}  // namespace tenure
