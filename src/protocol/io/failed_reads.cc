#include "protocol/io/failed_reads.h"

#include "base/backoff.h"

namespace tenure {
namespace {

constexpr Duration kFirstRetry = 200ms;
constexpr Duration kLongestRetry = 4s;

}  // namespace

FailedReads::FailedReads(Scheduler& scheduler, const Disk& disk, IoQueue& queue, Send send)
    : scheduler_(scheduler), disk_(disk), queue_(queue), send_(std::move(send)) {
  tasks_.spawn(keep_retrying());
}

void FailedReads::note_failure(Range range, std::string error) {
  if (Layout::scratch().contains(range.first)) {
    all_fail_ = true;
    return;
  }
  if (is_unreadable(range)) return;
  error_ = std::move(error);
  if (suspect_ && suspect_->range.contains(range.first)) return;
  suspect_ = {range, suspect_ && suspect_->hopeless};
  skip_unreadable();
  failed_.notify();
}

void FailedReads::note_success(Range range) {
  if (std::exchange(all_fail_, false)) failed_.notify();
  note_rewritten(range);
}

void FailedReads::note_rewritten(Range range) {
  unreadable_.erase(unreadable_.lower_bound(range.first), unreadable_.lower_bound(range.end()));
  if (!suspect_ || narrowing_ || !range.contains(suspect_->range.first)) return;
  suspect_->range.take(range.end() - suspect_->range.first);
  skip_unreadable();
}

void FailedReads::skip_unreadable() {
  if (!suspect_) return;
  Range& range = suspect_->range;
  while (range.count > 0 && unreadable_.contains(range.first)) range.take(1);
  if (range.count == 0) suspect_.reset();
}

void FailedReads::forget() {
  suspect_.reset();
  unreadable_.clear();
}

bool FailedReads::has_unreadable(Range range) const {
  return unreadable_.lower_bound(range.first) != unreadable_.lower_bound(range.end());
}

std::vector<Range> FailedReads::readable_parts(Range range) const {
  std::vector<Range> parts;
  for (auto next = unreadable_.lower_bound(range.first); range.count > 0;) {
    const SectorNo end = next != unreadable_.end() ? std::min(*next++, range.end()) : range.end();
    if (end > range.first) parts.push_back(range.take(end - range.first));
    range.take(1);
  }
  return parts;
}

std::optional<Fault> FailedReads::fault() const {
  if (suspect_ && (suspect_->hopeless || all_fail_ || unreadable_.empty())) {
    return Fault{fmt::format("sectors {} to {} cannot be read: {}", suspect_->range.first,
                             suspect_->range.end() - 1, error_),
                 suspect_->hopeless || all_fail_};
  }
  if (unreadable_.empty()) return std::nullopt;
  const size_t more = unreadable_.size() - 1;
  return Fault{fmt::format("sector {}{} cannot be read: {}", *unreadable_.begin(),
                           more > 0 ? fmt::format(" and {} more", more) : "", error_)};
}

Task<> FailedReads::keep_retrying() {
  const auto any = [this] { return suspect_ || !unreadable_.empty(); };
  for (Backoff backoff(scheduler_, kFirstRetry, kLongestRetry);;) {
    if (!any()) backoff.reset();
    co_await failed_.until(any);
    const auto recovered = [this, all_failed = all_fail_] { return all_failed && !all_fail_; };
    co_await failed_.until(recovered, scheduler_.now() + backoff.next());
    co_await retry_suspect();
    co_await retry_unreadable();
  }
}

Task<> FailedReads::retry_suspect() {
  while (suspect_) {
    const uint32_t room = co_await queue_.admit(Lane::kHint, suspect_->range.count);
    if (!suspect_) break;
    const Range range = Range(suspect_->range).take(room);
    if (co_await read(range, Lane::kHint)) continue;
    narrowing_ = true;
    const bool narrowed = co_await narrow(range);
    narrowing_ = false;
    if (suspect_) suspect_->hopeless = !narrowed && !all_fail_;
    if (!narrowed) break;
  }
}

// By turns, until one fails. Another host may have rewritten them.
Task<> FailedReads::retry_unreadable() {
  while (!unreadable_.empty()) {
    const auto next = unreadable_.upper_bound(retried_);
    retried_ = next != unreadable_.end() ? *next : *unreadable_.begin();
    co_await queue_.admit(Lane::kHint);
    if (!co_await read({retried_}, Lane::kHint)) break;
  }
}

// Finds the first run of unreadable sectors in a range that has just failed, if there is one.
Task<bool> FailedReads::narrow(Range range) {
  if (disk_.size() < Layout::scratch().end() || !co_await read(any_other_sector(), Lane::kHint) ||
      unreadable_.size() == kMostUnreadable) {
    co_return false;
  }
  const SectorNo end = range.end();
  while (range.count > 1) {
    const Range half = range.take(range.count / 2);
    co_await queue_.admit(Lane::kBallot, half.count);
    if (!co_await read(half, Lane::kBallot)) range = half;
  }
  SectorNo sector = range.first;
  for (; sector < end && unreadable_.size() < kMostUnreadable; ++sector) {
    if (unreadable_.contains(sector) || !co_await fails_alone(sector)) break;
    scheduler_.reached("link: found an unreadable sector");
    unreadable_.insert(sector);
    skip_unreadable();
  }
  co_return sector > range.first;
}

// Whether it keeps failing while reads that are sent with it succeed.
Task<bool> FailedReads::fails_alone(SectorNo sector) {
  const uint64_t connection = disk_.connection();
  for (int tries = 0; tries < kProofOfUnreadable; ++tries) {
    co_await queue_.admit(Lane::kBallot);
    const auto other = std::make_shared<Answer<bool>>(scheduler_);
    send_(any_other_sector(), Lane::kBallot,
          [other](const Result<Buffer>& data) { other->set(data.has_value()); });
    if (co_await read({sector}, Lane::kBallot) || !co_await other->get()) co_return false;
  }
  co_return connection == disk_.connection();
}

Task<bool> FailedReads::read(Range range, Lane lane) {
  const auto send = [&](auto done) { send_(range, lane, done); };
  co_return (co_await await_callback<Result<Buffer>>(scheduler_, send)).has_value();
}

Range FailedReads::any_other_sector() {
  return {Layout::scratch().first + scheduler_.random() % Layout::scratch().count};
}

}  // namespace tenure
