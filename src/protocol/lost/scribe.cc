#include "protocol/lost/scribe.h"

#include "base/backoff.h"

namespace tenure::wills {

Scribe::Scribe(Disks& disks, Pen& pen, Lane lane, Duration linger)
    : disks_(disks), pen_(pen), lane_(lane), linger_(linger) {
  disks.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(keep_writing(place)); });
}

Task<> Scribe::write(std::vector<Extent> sectors) {
  Sectors wanted;
  for (const Extent& sector : sectors)
    asked_[sector.first] = wanted[sector.first] = std::make_shared<const Extent>(sector);
  if (!wanted.empty()) co_await writes_.next();
}

Task<bool> Scribe::write_batch() {
  const auto batch = std::make_shared<Batch>(Acks(disks_));
  for (const auto& [sector, asked] : std::exchange(asked_, {})) {
    if (asked.expired()) continue;
    batch->sectors[sector] = asked.lock();
    for (const auto& earlier : batches_) earlier->sectors.erase(sector);
  }
  if (batch->sectors.empty()) co_return true;
  batches_.insert(batches_.begin(), batch);
  added_.notify();
  disks_.changed().notify();
  co_await batch->acks.await_durable();
  tasks_.spawn(forget_later(batch));
  co_return true;
}

Task<> Scribe::forget_later(std::shared_ptr<Batch> batch) {
  co_await scheduler_.sleep(linger_);
  std::erase(batches_, batch);
}

std::shared_ptr<Scribe::Batch> Scribe::next_for(size_t place) const {
  const Link& link = disks_[place];
  if (!pen_.may_write(place)) return nullptr;
  const auto is_free = [&](const auto& sector) { return link.may_write({sector.first}); };
  for (const auto& batch : batches_) {
    if (!batch->acks.has(place) && std::ranges::all_of(batch->sectors, is_free)) return batch;
  }
  return nullptr;
}

Task<> Scribe::keep_writing(size_t place) {
  for (Backoff backoff(scheduler_, 50ms, 2s);;) {
    co_await added_.until([this] { return !batches_.empty(); });
    co_await disks_.changed().until([&] { return batches_.empty() || next_for(place); });
    const std::shared_ptr<Batch> batch = next_for(place);
    if (!batch) continue;
    std::vector<Extent> extents;
    for (const auto& [sector, extent] : batch->sectors) extents.push_back(*extent);
    if (co_await pen_.write(place, std::move(extents), lane_)) {
      batch->acks.note(place);
      backoff.reset();
    } else {
      co_await scheduler_.sleep(backoff.next());
    }
  }
}

}  // namespace tenure::wills
