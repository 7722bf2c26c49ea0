#include "protocol/policy/lines.h"

#include <algorithm>
#include <map>

#include "protocol/io/queued_reads.h"
#include "protocol/layout/cohorts.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kShortestRest = 2ms;
constexpr Duration kUsualRest = 10ms;
constexpr int kPollsPerTurn = 3;
constexpr Duration kLeastRestPerPlace = 3ms;
constexpr Duration kMostRestPerPlace = 30ms;
// More is a stall, which says nothing of the turns to come.
constexpr Duration kLongestRound = 500ms;
constexpr Duration kLeastQueuedRound = 200ms;
constexpr int kRoundsPerTurn = 4;
constexpr int kTurnsPerReread = 12;
// The waiter halfway up may be dead or overtaken, so the one just ahead is polled too.
constexpr Duration kPollTheNextEvery = 200ms;
// All of a host's bids share this budget.
constexpr Duration kRestPerRecord = 1ms;
// The quickest disk may be one that the waiter cannot write to.
constexpr uint64_t kMajorityOneIn = 4;

// What a bid has seen of its line's movement, and so how long to rest before the next poll.
class Progress {
 public:
  Progress(Time now, size_t length)
      : began_(now), moved_(now), first_length_(length), length_(length) {}

  Time moved() const { return moved_; }
  void note_standstill() { was_late_ = is_first_poll_ = false; }
  void note_move(Time now, size_t length) {
    const auto turns = static_cast<int64_t>(first_length_ - length);
    least_ = std::clamp((now - began_) / (turns * kPollsPerTurn), kShortestRest, kUsualRest);
    moved_ = now;
    length_ = length;
    was_late_ = std::exchange(is_first_poll_, true);
  }

  // The waiter to be polled has `places` turns between its own and ours. A wait that has lasted
  // long is likely to last longer, and a turn takes more than a ballot's round.
  Duration rest(Time now, int64_t places, Duration round) const {
    if (was_late_) return 0us;
    const Duration waited = now - moved_;
    if (places == 0) return std::max(std::clamp(waited / 8, least_, kMostRestPerPlace), round / 2);
    const Duration least_turn = waited / (static_cast<int64_t>(length_) - places);
    const Duration each = std::clamp(least_turn / 2, kLeastRestPerPlace, kMostRestPerPlace);
    return std::max(places * std::max(each, round), least_);
  }

 private:
  Time began_;
  Time moved_;
  size_t first_length_;
  size_t length_;
  Duration least_ = kUsualRest;
  bool is_first_poll_ = true;  // Of this waiter.
  bool was_late_ = false;      // The last waiter had left before its first poll.
};

}  // namespace

Lines::Lines(Disks& disks, Roster& roster, const BallotPacer& pacer, Exits& exits)
    : disks_(disks),
      scheduler_(disks.scheduler()),
      roster_(roster),
      pacer_(pacer),
      exits_(exits),
      polls_(scheduler_, [this] { return poll(); }) {}

Task<bool> Lines::await_turn(Bid& bid, Duration patience) {
  std::vector<Outcome>& line = bid.line;
  const Time began = scheduler_.now();
  Progress progress(began, line.size() + bid.unread);
  Time next_polled = began;
  for (std::map<HostId, LastRead> reads;;) {
    // Polls would go ahead of the very reads that they wait for.
    const bool reads_queue = disks_.is_majority(disks_with_queued_reads(disks_));
    const Duration round =
        std::clamp(pacer_.round(bid), reads_queue ? kLeastQueuedRound : 0us, kLongestRound);
    const Duration turn = kRoundsPerTurn * round;
    if (scheduler_.now() > progress.moved() + patience + std::ssize(line) * turn) co_return false;
    const int64_t half = std::ssize(line) / 2;
    co_await scheduler_.sleep(std::min(progress.rest(scheduler_.now(), half, round), patience));

    const Time now = scheduler_.now();
    due_.insert(line[half].host.id);
    if (now >= next_polled + std::max(kPollTheNextEvery, 2 * turn)) {
      due_.insert(line.front().host.id);
      next_polled = now;
    }
    co_await polls_.next();

    const auto is_gone = [&](Outcome& waiter) {
      LastRead& last = reads.try_emplace(waiter.host.id, began, waiter.ticket).first->second;
      return has_left(bid, waiter, last, turn);
    };
    if (co_await is_gone(line.front())) co_return true;
    if (half > 0 && co_await is_gone(line[half])) {
      scheduler_.reached("contention: halved the line ahead");
      line.resize(half);
      progress.note_move(scheduler_.now(), line.size());
    } else {
      progress.note_standstill();
    }
  }
}

// A busy host's area changes all the time, and is seldom worth reading. Its filter shows an exit,
// unless it asks again at once. Then its floor has most likely risen, with the release, and its
// cohort has changed, if that was already an old one.
Task<bool> Lines::has_left(const Bid& bid, Outcome& waiter, LastRead& last, Duration turn) {
  if (!exits_.may_stand(bid, waiter)) co_return true;
  const Record& record = roster_.record(waiter.host.id);
  const Generation floor = record.floor;
  const bool is_same_wait = roster_.clock().at(last.time) > waiter.ticket + kTicketsInACohort &&
                            record.filter.matches(waiting_since(bid.key, cohort_of(waiter.ticket)));
  const int turns = floor > last.floor && !is_same_wait ? 1 : kTurnsPerReread;
  if (scheduler_.now() < last.time + turns * turn) co_return false;
  last = {scheduler_.now(), std::max(floor, last.floor)};
  co_return co_await exits_.has_left(bid, waiter);
}

Task<bool> Lines::poll() {
  co_await scheduler_.sleep_until(next_poll_);
  const std::vector ids(due_.begin(), due_.end());
  due_.clear();
  next_poll_ = scheduler_.now() + std::ssize(ids) * kRestPerRecord;
  const From from = ++polls_made_ % kMajorityOneIn == 0 ? From::kMajority : From::kOne;
  Ranges records;
  if (!ids.empty())
    co_await roster_.read(add_records(records, disks_.layout(), ids), {from, Lane::kHint});
  co_return true;
}

}  // namespace tenure
