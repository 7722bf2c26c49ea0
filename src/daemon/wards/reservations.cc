#include "daemon/wards/reservations.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 20ms;

}  // namespace

// Grants are kept as rescues are, so that takes wills.
Result<> Reservations::add(pid_t owner, const std::vector<LeaseRequest>& leases) {
  return Process::open(loop_.io(), owner).map([&](std::unique_ptr<Process> process) {
    if (process == nullptr || !host_.lost().has_wills()) return;
    for (const LeaseRequest& lease : leases) {
      leases_[lease.name].owner = owner;
      leases_[lease.name].is_kept = true;
    }
    tasks_.spawn(outlast(std::move(process)));
  });
}

Task<> Reservations::outlast(std::unique_ptr<Process> owner) {
  while (!owner->exited()) co_await loop_.scheduler().sleep(kLookEvery);
  for (const auto& [lease, reserved] : std::map(leases_)) {
    if (reserved.owner != owner->pid()) continue;
    stop_keeping(lease);
    leases_.erase(lease);
  }
}

void Reservations::stop_keeping(const std::string& lease) {
  if (!keeps(lease)) return;
  leases_.at(lease).is_kept = false;
  give_back(lease, leases_.at(lease).generation);
}

// It leaves a grant alone that a ward has taken.
void Reservations::give_back(const std::string& lease, Generation generation) {
  if (generation != 0) host_.lost().give_back(lease, generation, [](const Answered<>&) {});
}

Task<> Reservations::renew(AcquireRequest held, ImageWrites writes, Step drained, Step done) {
  const Time ended = loop_.now();
  while (writes == ImageWrites::kAborted && !host_.expired() &&
         host_.drain_since(ended, held.image_disks.value_or(~DiskSet())).any()) {
    if (keeps(held.lease)) {
      co_await loop_.scheduler().sleep(kLookEvery);
      continue;
    }
    if (!host_.release(held.lease, writes, done)) done();
    co_return drained();
  }
  if (host_.expired()) co_return done();
  const Result<Generation> offer = host_.offer(held.lease, [] {});
  drained();
  if (!offer) co_return done();
  held.presents = *offer;
  held.wait = kWaitForever;
  held.reserves = true;
  const AcquireResult next = co_await await_callback<AcquireResult>(
      loop_.scheduler(), [&](auto decided) { host_.acquire(held, decided); });
  if (next.outcome != AcquireResult::Outcome::kGranted) {
    host_.close_offer(held.lease, *offer, [] {});
  } else if (keeps(held.lease)) {
    leases_.at(held.lease).generation = next.generation;
  } else {
    give_back(held.lease, next.generation);
  }
  done();
}

}  // namespace tenure
