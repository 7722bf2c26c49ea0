#include "disk/pipeline/drain_guard.h"

#include <algorithm>
#include <utility>

namespace tenure::disk {

DrainWitness::Sending DrainGuard::on_arrival(std::optional<LabHost> host, Instant now) {
  const std::scoped_lock lock(mutex_);
  return witnesses_[host].locks.on_send(now.time_since_epoch());
}

void DrainGuard::on_success(std::optional<LabHost> host, DrainWitness::Sending write, Instant now) {
  const std::scoped_lock lock(mutex_);
  const auto advances = [&](DrainWitness& witness, Instant& drained_until) {
    const Instant began(witness.on_acknowledge(write, now.time_since_epoch()));
    return began > std::exchange(drained_until, std::max(drained_until, began));
  };
  Witnesses& witnesses = witnesses_[host];
  const bool for_locks = advances(witnesses.locks, drained_until_.locks);
  const bool for_images = advances(witnesses.images, drained_until_.images);
  if ((for_locks || for_images) && has_overdue_writes()) wake_workers_();
}

BySpace<Instant> DrainGuard::drained_until() const {
  const std::scoped_lock lock(mutex_);
  return drained_until_;
}

void DrainGuard::report(size_t worker, Instant seen_until, BySpace<Instant> oldest_held) {
  const std::scoped_lock lock(mutex_);
  workers_[worker] = {seen_until, oldest_held};
}

bool DrainGuard::may_acknowledge(Instant now) const {
  const std::scoped_lock lock(mutex_);
  const auto keeps_up = [&](const Progress& worker) { return worker.seen_until + kMaxLag >= now; };
  return std::ranges::all_of(workers_, keeps_up) && !has_overdue_writes();
}

bool DrainGuard::has_overdue_writes() const {
  return std::ranges::any_of(workers_, [&](const Progress& worker) {
    return worker.oldest_held.locks <= drained_until_.locks ||
           worker.oldest_held.images <= drained_until_.images;
  });
}

}  // namespace tenure::disk
