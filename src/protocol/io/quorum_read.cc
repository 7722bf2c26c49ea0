#include "protocol/io/quorum_read.h"

#include <algorithm>

#include "protocol/io/lag_limit.h"

namespace tenure {
namespace {

constexpr Duration kRetryAfter = 200ms;
// Another disk is asked once one that was asked is this many times as slow, and a little more.
constexpr int kHedgeIfSlowerBy = 3;
constexpr Duration kLeastHedge = 2ms;
// While no disk has answered, the host itself may be what is slow.
constexpr Duration kLeastFirstHedge = 20ms;
// A far disk's answer takes longer to cross its link, and asking a third would only fill the links.
// This is the pace of two answers that share a gigabit.
constexpr Duration kLeastHedgePerSector = 8us;
constexpr uint32_t kMostSmallSectors = 64;
constexpr Duration kLargeReadTellsFor = 2s;
constexpr Duration kLookAgainWithin = 250ms;
constexpr Duration kWaitForTheRest = 1s;

bool needs_votes(From from) { return from == From::kMajority || from == From::kWhole; }

// Asks disks for some sectors until enough have answered.
class QuorumRead {
 public:
  QuorumRead(Disks& disks, Ranges ranges, ReadOptions options)
      : disks_(disks),
        scheduler_(disks.scheduler()),
        options_(options),
        needed_(options.from == From::kOne ? 1 : disks.majority()),
        wanted_(asks_all() ? most_ : needed_),
        reading_(disks.cluster(), std::move(ranges), scheduler_.now()),
        hedge_at_(reading_.started() + kLeastFirstHedge + least_hedge()) {
    reading_.count_among(voters_, disks.majority());
  }

  Task<Reading> run() {
    for (;;) {
      const Time now = scheduler_.now();
      note_progress(now);
      if (satisfied() || disks_.reseatings() != reseatings_) break;
      ask_more(now);
      if (has_enough() && (awaited().none() || now >= settle_at_)) break;
      // Only a read that lacks a disk to ask cares about the disks' other news.
      waiting_on_ = asked() < wanted_ ? &disks_.changed() : &answered_;
      co_await waiting_on_->wait(next_wake(now));
    }
    co_await hear_the_rest();
    reading_.rely_on(trusted_, settled_, disks_.is_everything(reading_.answered()));
    co_return std::move(reading_);
  }

 private:
  bool asks_all() const { return options_.from == From::kAll || options_.from == From::kEvery; }
  // Those whose answers, come or awaited, count towards what is needed.
  DiskSet counted() const { return needs_votes(options_.from) ? trusted_ & places() : places(); }
  DiskSet places() const { return asks_all() ? disks_.all() : disks_.voting(); }
  size_t asked() const { return ((reading_.answered() | pending_) & counted()).count(); }
  size_t answers() const { return (reading_.answered() & counted()).count(); }
  bool has_enough() const { return (reading_.answered() & counted() & voters_).count() >= needed_; }
  // A disk that has long been silent is asked, but not waited for.
  DiskSet awaited() const {
    return pending_ & (asks_all() ? ~options_.passed_over : disks_.answering());
  }
  bool is_large() const { return reading_.sectors() > kMostSmallSectors; }
  Duration least_hedge() const { return kLeastHedge + reading_.sectors() * kLeastHedgePerSector; }

  bool satisfied() const {
    if (options_.enough && options_.enough(reading_)) return true;
    if (asks_all()) {
      // A disk that has long been silent is asked, but not waited for.
      const DiskSet awaited =
          (disks_.answering() & ~reading_.answered()) | (options_.unpaced & pending_);
      return disks_.is_everything(reading_.answered()) || (has_enough() && awaited.none());
    }
    return has_enough() && (options_.from == From::kOne || options_.takes_any_copy ||
                            reading_.is_intact_on_a_majority_of(counted()));
  }

  // A disk that fails gets one more try. Finding its unreadable sectors would take much longer.
  Task<> hear_the_rest() {
    if (options_.from != From::kWhole) co_return;
    const auto awaited = [this] {
      return disks_.keeping_up() & ~reading_.answered() & ~failed_twice_;
    };
    for (LagLimit limit(scheduler_, scheduler_.now(), disks_.longest_lag()); awaited().any();) {
      const Time now = scheduler_.now();
      const Time end = limit.end(now);
      if (now >= end) break;
      ask_more(now);
      waiting_on_ = (awaited() & ~pending_).any() ? &disks_.changed() : &answered_;
      co_await waiting_on_->wait(std::min(end, now + kLookAgainWithin));
    }
    for (const size_t place : places_in(awaited())) disks_[place].note_lag();
    for (const size_t place : places_in(disks_.all() & ~reading_.answered()))
      disks_[place].note_missed();
  }

  // What the other disks show must be posted before a disk is trusted blind: see Recovery.
  Duration patience() const {
    if (options_.from != From::kEvery) return kWaitForTheRest;
    return options_.patience.value_or(disks_.timers().fence / 3);
  }

  void note_progress(Time now) {
    const Duration elapsed = now - reading_.started();
    if (answers() > answers_) {
      answers_ = answers();
      // The read may have waited long for a disk that it could ask.
      hedge_at_ = now + std::min(elapsed, kLookAgainWithin) + least_hedge();
    }
    if (has_enough() && settle_at_ == kNever) {
      settle_at_ = now + elapsed + patience();
      wanted_ = most_;
    }
    // After a freeze of this host, the last answers may only be waiting to be collected.
    if (has_enough() && scheduler_.defends("a-freeze-uses-up-no-patience"))
      settle_at_ = std::max(settle_at_, after_a_freeze_.end(now));
    if (now >= hedge_at_) {
      if (is_worth_hedging()) wanted_ = std::min(wanted_ + 1, most_);
      hedge_at_ = now + std::min(elapsed / 2, kLookAgainWithin) + kLeastHedge;
    }
  }

  // When all the disks are slow, asking one more would only add to their load.
  bool is_worth_hedging() const {
    Duration slowest_asked{};
    Duration quickest_other = Duration::max();
    for (size_t place = 0; place < disks_.size(); ++place) {
      if ((pending_ & counted())[place])
        slowest_asked = std::max(slowest_asked, expected_wait(place));
      if (!unasked()[place]) continue;
      quickest_other = std::min(quickest_other, std::max(expected_wait(place), large_wait(place)));
    }
    return slowest_asked / kHedgeIfSlowerBy > quickest_other;
  }

  Duration expected_wait(size_t place) const {
    return disks_[place].delay() + disks_[place].queue().backlog(options_.lane) + 100us;
  }

  // An array may answer small requests at once while the fleet's large ones queue.
  Duration large_wait(size_t place) const {
    const Disks::LargeRead& last = disks_.last_large_read(place);
    return is_large() && scheduler_.now() < last.ended + kLargeReadTellsFor ? last.took : 0us;
  }

  void ask_more(Time now) {
    if (options_.from == From::kWhole) {
      for (const size_t place : places_in(disks_.keeping_up() & ~reading_.answered() & ~pending_)) {
        if (now >= retry_at_[place]) start_asking(place);
      }
    }
    while (asked() < wanted_ && !satisfied()) {
      const std::optional<size_t> place = quickest_unasked(now);
      if (!place) return;
      start_asking(*place);
    }
  }

  // An answer that was given before the disk was trusted is no vote, and makes way for one.
  void start_asking(size_t place) {
    reading_.drop(place);
    pending_.set(place);
    asks_[place].emplace(ask(place)).start();
  }

  DiskSet unasked() const {
    const DiskSet eligible = needs_votes(options_.from) ? disks_.trusted() : disks_.usable();
    return eligible & places() & ~(reading_.answered() & counted()) & ~pending_;
  }

  // The random factor spreads the load over disks that are about as quick.
  std::optional<size_t> quickest_unasked(Time now) {
    std::optional<size_t> best;
    Duration least = Duration::max();
    const DiskSet candidates = unasked();
    for (size_t place = 0; place < disks_.size(); ++place) {
      if (!candidates[place] || now < retry_at_[place]) continue;
      const Duration wait = expected_wait(place);
      const Duration score =
          wait + scheduler_.random_up_to(2 * wait) + (options_.preferred[place] ? 0us : 8 * wait);
      if (score < least) std::tie(best, least) = std::pair(place, score);
    }
    return best;
  }

  Task<> ask(size_t place) {
    trusted_[place] = disks_.trusted()[place];
    settled_[place] = disks_.settled(reading_.started())[place];
    const Time sent = scheduler_.now();
    const Lane lane = options_.unpaced[place] ? Lane::kPulse : options_.lane;
    Buffer data = co_await disks_[place].read(reading_.ranges(), lane);
    if (data && is_large())
      disks_.last_large_read(place) = {scheduler_.now(), scheduler_.now() - sent};
    pending_.reset(place);
    if (data) {
      reading_.add(place, std::move(data));
    } else {
      failed_twice_[place] = failed_[place];
      failed_.set(place);
      if (options_.from != From::kWhole || failed_twice_[place])
        retry_at_[place] = scheduler_.now() + kRetryAfter;
    }
    waiting_on_->notify();
  }

  Time next_wake(Time now) const {
    Time wake = wanted_ < most_ ? hedge_at_ : kNever;
    // That time can pass in vain, if a disk that had answered has been voted out since.
    if (settle_at_ > now) wake = std::min(wake, settle_at_);
    // A disk that falls silent brings no news.
    if (asks_all() && has_enough()) wake = std::min(wake, now + kLookAgainWithin);
    for (const Time retry : retry_at_) {
      if (retry > now) wake = std::min(wake, retry);
    }
    return wake;
  }

  Disks& disks_;
  Scheduler& scheduler_;
  const ReadOptions options_;
  const uint64_t reseatings_ = disks_.reseatings();
  // While the number of disks changes, a majority of all the places is not enough.
  const DiskSet voters_ = disks_.step().moving.any() ? disks_.voting() : ~DiskSet();
  const size_t most_ = disks_.all().count();
  const size_t needed_;
  size_t wanted_;
  size_t answers_ = 0;
  Reading reading_;
  DiskSet pending_;
  DiskSet failed_;
  DiskSet failed_twice_;
  DiskSet trusted_;
  DiskSet settled_;
  std::array<Time, kMaxDisks> retry_at_{kLongAgo, kLongAgo, kLongAgo, kLongAgo, kLongAgo};
  Signal answered_{scheduler_};
  Signal* waiting_on_ = &answered_;
  Time hedge_at_;
  Time settle_at_ = kNever;
  LagLimit after_a_freeze_{scheduler_, kLongAgo};
  // Cancelling these withdraws whatever has not been sent yet.
  std::array<std::optional<Task<>>, kMaxDisks> asks_;
};

// What one disk has forgotten is on another, so all of them together need no audit.
Task<std::optional<Reading>> read_without_audit(Disks& disks, Ranges ranges, ReadOptions options) {
  const auto read_every_disk = [&]() -> Task<Reading> {
    QuorumRead read(disks, ranges, {From::kEvery, options.lane});
    co_return co_await read.run();
  };
  const uint64_t reseatings = disks.reseatings();
  Reading reading = co_await read_every_disk();
  if (co_await disks.outwait_a_late_disk() && !disks.is_everything(reading.answered())) {
    reading = co_await read_every_disk();
    co_await disks.outwait_a_late_disk();
  }
  const bool counts = disks.counts_without_audit() && disks.reseatings() == reseatings &&
                      disks.is_everything(reading.answered()) &&
                      (options.takes_any_copy || reading.is_intact_on(disks.all()));
  if (!counts && disks.scheduler().defends("untrusted-reads-all")) co_return std::nullopt;
  reading.rely_on(disks.all(), reading.settled(), true);
  co_return reading;
}

}  // namespace

Task<Reading> read(Disks& disks, Ranges ranges, ReadOptions options) {
  if (options.from == From::kSettled) {
    options.preferred = disks.settled(disks.scheduler().now());
    if (!disks.is_majority(options.preferred)) options.from = From::kAll;
  }
  if (needs_votes(options.from) && disks.puts_off_audit() && !disks.is_majority(disks.trusted())) {
    if (auto reading = co_await read_without_audit(disks, ranges, options))
      co_return std::move(*reading);
    disks.put_off_audit(false);
  }
  const auto vouchers_taken = [&] {
    uint64_t count = 0;
    for (size_t place = 0; place < disks.size(); ++place)
      count += disks[place].standing().vouchers_taken();
    return count;
  };
  // A voucher says that what a disk lost is on a majority again, which earlier answers may not
  // show. Nor may they show what has been carried to a majority of another number of disks.
  for (;;) {
    const uint64_t before = vouchers_taken();
    const uint64_t reseatings = disks.reseatings();
    QuorumRead read(disks, ranges, options);
    Reading reading = co_await read.run();
    if (disks.reseatings() != reseatings) continue;
    if (!needs_votes(options.from) || vouchers_taken() == before) co_return reading;
    disks.scheduler().reached("read: began again after a voucher");
  }
}

}  // namespace tenure
