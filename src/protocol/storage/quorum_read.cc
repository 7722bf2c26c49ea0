#include "protocol/storage/quorum_read.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kRetryAfter = 200ms;
// While no disk has answered. A majority needs one of those asked anyway, and a large read is
// more likely to be queueing than lost, so those are in less hurry.
constexpr Duration kHedgeHintAfter = 250ms;
constexpr Duration kHedgeMajorityAfter = 3s;
constexpr Duration kLeastHedge = 2ms;
// A far disk's answer takes longer to cross its link, and asking a third would only fill the links.
// This is the pace of two answers that share a gigabit.
constexpr Duration kLeastHedgePerSector = 8us;
constexpr Duration kWaitForTheRest = 1s;
constexpr Duration kLookForSilenceEvery = 250ms;

// Asks disks for one range until enough have answered.
class QuorumRead {
 public:
  QuorumRead(Disks& disks, Range range, From from, DiskSet preferred)
      : disks_(disks),
        scheduler_(disks.scheduler()),
        from_(from),
        preferred_(preferred),
        needed_(from == From::kOne ? 1 : disks.majority()),
        wanted_(asks_all() ? disks.size() : needed_),
        shared_(std::make_shared<Shared>(Reading(disks.cluster(), range, scheduler_.now()))),
        hedge_at_(reading().started() + (needed_ == 1 && range.count < kLargeRead
                                             ? kHedgeHintAfter
                                             : kHedgeMajorityAfter)) {}
  ~QuorumRead() { shared_->reading.reset(); }

  Task<Reading> run() {
    for (;;) {
      const Time now = scheduler_.now();
      note_progress(now);
      if (satisfied()) break;
      ask_more(now);
      if (has_enough() && (shared_->pending.none() || now >= settle_at_)) break;
      // Only a read that lacks a disk to ask cares about the disks' other news.
      shared_->waiting_on = asked() < wanted_ ? &disks_.changed() : &answered_;
      co_await shared_->waiting_on->wait(next_wake(now));
    }
    if (is_large() && !asks_all()) {
      const Duration took = scheduler_.now() - reading().started();
      disks_.congestion().note_large_read(took, disks_.least_delay());
    }
    shared_->reading->rely_on(trusted_, settled_, disks_.is_everything(reading().answered()));
    co_return std::move(*shared_->reading);
  }

 private:
  // Outlives a cancelled read, for the sake of the answers still to come.
  struct Shared {
    std::optional<Reading> reading;
    Signal* waiting_on = nullptr;
    DiskSet pending;
    std::array<Time, kMaxDisks> retry_at{kLongAgo, kLongAgo, kLongAgo, kLongAgo, kLongAgo};
  };

  const Reading& reading() const { return *shared_->reading; }
  bool asks_all() const { return from_ == From::kAll || from_ == From::kEvery; }
  size_t asked() const { return (reading().answered() | shared_->pending).count(); }
  // A small cluster's table counts, or nothing would show that an overload has passed.
  bool is_large() const {
    return reading().range().count >= std::min(kLargeRead, disks_.layout().table().count);
  }
  bool has_enough() const { return reading().answered().count() >= needed_; }

  bool satisfied() const {
    if (asks_all()) {
      // A disk that has long been silent is asked, but not waited for.
      const DiskSet awaited = disks_.answering() & ~reading().answered();
      return disks_.is_everything(reading().answered()) || (has_enough() && awaited.none());
    }
    if (from_ == From::kOne || !has_enough()) return has_enough();
    for (SectorNo sector = reading().range().first; sector < reading().range().end(); ++sector) {
      if (!disks_.is_majority(reading().intact(sector))) return false;
    }
    return true;
  }

  // Two comparisons and the rest between them must fit in a fence time: see Recovery.
  Duration patience() const {
    return from_ == From::kEvery ? disks_.timers().fence / 3 : kWaitForTheRest;
  }

  // A disk is late relative to those that have answered, and in an overload only when very late.
  void note_progress(Time now) {
    const Duration elapsed = now - reading().started();
    const Duration least = kLeastHedge + reading().range().count * kLeastHedgePerSector;
    if (reading().answered().count() > answers_) {
      answers_ = reading().answered().count();
      hedge_at_ = now + elapsed + least + disks_.congestion().rest() / 2;
    }
    if (has_enough() && settle_at_ == kNever) {
      settle_at_ = now + elapsed + patience();
      wanted_ = disks_.size();
    }
    if (now >= hedge_at_) {
      wanted_ = std::min(wanted_ + 1, disks_.size());
      hedge_at_ = now + elapsed + least;
    }
  }

  void ask_more(Time now) {
    while (asked() < wanted_) {
      const std::optional<size_t> place = quickest_unasked(now);
      if (!place) return;
      ask(*place);
    }
  }

  DiskSet eligible() const {
    if (from_ == From::kMajority) return disks_.trusted();
    if (from_ != From::kSettled) return disks_.usable();
    // Too few settled disks must not mean a wait for a fence time: the caller can try kAll next.
    const DiskSet settled = disks_.settled(reading().started());
    return disks_.is_majority(settled) ? settled : disks_.usable();
  }

  // The random factor spreads the load over disks that are about as quick.
  std::optional<size_t> quickest_unasked(Time now) {
    std::optional<size_t> best;
    Duration least = Duration::max();
    const DiskSet unasked = eligible() & ~reading().answered() & ~shared_->pending;
    for (size_t place = 0; place < disks_.size(); ++place) {
      const Link& link = disks_[place];
      if (!unasked[place] || now < shared_->retry_at[place]) continue;
      if (!link.has_room_for(reading().range())) continue;
      const Duration delay = link.delay() + 100us;
      const Duration score =
          delay + scheduler_.random_up_to(2 * delay) + (preferred_[place] ? 0us : 8 * delay);
      if (score < least) std::tie(best, least) = std::pair(place, score);
    }
    return best;
  }

  void ask(size_t place) {
    shared_->pending.set(place);
    trusted_[place] = disks_[place].trusted();
    settled_[place] = disks_.settled(reading().started())[place];
    disks_[place].read(reading().range(), [shared = shared_, place, &disks = disks_](Buffer data) {
      if (!shared->reading) return;
      shared->pending.reset(place);
      if (data) {
        shared->reading->add(place, std::move(data));
      } else {
        shared->retry_at[place] = disks.scheduler().now() + kRetryAfter;
      }
      shared->waiting_on->notify();
    });
  }

  Time next_wake(Time now) const {
    Time wake = std::min(settle_at_, wanted_ < disks_.size() ? hedge_at_ : kNever);
    if (from_ == From::kEvery && has_enough()) wake = std::min(wake, now + kLookForSilenceEvery);
    for (const Time retry : shared_->retry_at) {
      if (retry > now) wake = std::min(wake, retry);
    }
    return wake;
  }

  Disks& disks_;
  Scheduler& scheduler_;
  const From from_;
  const DiskSet preferred_;
  const size_t needed_;
  size_t wanted_;
  size_t answers_ = 0;
  DiskSet trusted_;
  DiskSet settled_;
  std::shared_ptr<Shared> shared_;
  Signal answered_{scheduler_};
  Time hedge_at_;
  Time settle_at_ = kNever;
};

}  // namespace

Task<Reading> read(Disks& disks, Range range, From from, DiskSet preferred) {
  if (from == From::kSettled && !disks.is_majority(disks.settled(disks.scheduler().now())))
    from = From::kAll;
  QuorumRead read(disks, range, from, preferred);
  co_return co_await read.run();
}

}  // namespace tenure
