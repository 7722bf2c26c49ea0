#include "daemon/wards/reservations.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 20ms;

}  // namespace

void Reservations::restore() {
  std::map<pid_t, std::unique_ptr<Process>> owners;
  for (auto [lease, noted] : host_.notebook().inherited(Notebook::Kind::kReserved)) {
    Reserved reserved;
    bool names_disks = false;
    DiskSet disks;
    noted.get(reserved.owner, reserved.guest, reserved.is_kept, reserved.generation, names_disks,
              disks, reserved.is_alias);
    if (names_disks) reserved.image_disks = disks;
    std::unique_ptr<Process>& owner = owners[reserved.owner];
    if (!owner) owner = Process::open(loop_.io(), reserved.owner).value_or(nullptr);
    if (owner) leases_[lease] = reserved;
    note(lease);
  }
  for (const Kept& kept : std::multiset(host_.unclaimed())) {
    if (!keeps(kept.lease)) continue;
    const Reserved& last = leases_.at(kept.lease);
    const bool is_ours = kept.offered ? kept.generation == last.generation
                                      : host_.lost().is_untaken(kept.lease, kept.generation);
    if (!is_ours) continue;
    host_.claim(kept);
    const AcquireRequest held{
        .lease = kept.lease, .image_disks = last.image_disks, .is_alias = last.is_alias};
    keep(held, kept.generation);
    if (kept.offered) tasks_.spawn(take_back(held, kept.generation));
  }
  for (auto& [pid, owner] : owners) {
    if (owner) tasks_.spawn(outlast(std::move(owner)));
  }
}

void Reservations::note(const std::string& lease) {
  if (!names(lease)) return host_.notebook().erase(Notebook::Kind::kReserved, lease);
  const auto& [owner, guest, is_kept, generation, image_disks, is_alias] = leases_.at(lease);
  host_.notebook().put(Notebook::Kind::kReserved, lease, owner, guest, is_kept, generation,
                       image_disks.has_value(), image_disks.value_or(DiskSet()), is_alias);
}

Result<> Reservations::add(pid_t owner, const std::string& guest,
                           const std::vector<LeaseRequest>& leases) {
  return Process::open(loop_.io(), owner).map([&](std::unique_ptr<Process> process) {
    if (process == nullptr) return;
    for (const LeaseRequest& lease : leases) {
      leases_[lease.name].owner = owner;
      leases_[lease.name].guest = guest;
      leases_[lease.name].is_kept = true;
      note(lease.name);
    }
    host_.notebook().commit();
    tasks_.spawn(outlast(std::move(process)));
  });
}

// Work that names no guest may be the revert's own, as is qemu-img.
bool Reservations::is_for(const std::string& lease, const std::string& guest) const {
  if (!names(lease)) return false;
  const std::string& meant = leases_.at(lease).guest;
  return guest.empty() || meant.empty() || guest == meant;
}

Task<> Reservations::outlast(std::unique_ptr<Process> owner) {
  while (!owner->exited()) co_await loop_.scheduler().sleep(kLookEvery);
  for (const auto& [lease, reserved] : std::map(leases_)) {
    if (reserved.owner != owner->pid()) continue;
    stop_keeping(lease);
    leases_.erase(lease);
    note(lease);
  }
}

void Reservations::stop_keeping(const std::string& lease) {
  if (!keeps(lease)) return;
  leases_.at(lease).is_kept = false;
  note(lease);
  give_back(lease, leases_.at(lease).generation);
}

// It leaves a grant alone that a ward has taken.
void Reservations::give_back(const std::string& lease, Generation generation) {
  if (generation != 0 && host_.lost().is_untaken(lease, generation))
    std::ignore = host_.release(lease, ImageWrites::kEnded, [] {});
}

void Reservations::keep(const AcquireRequest& held, Generation generation) {
  if (!keeps(held.lease)) return give_back(held.lease, generation);
  Reserved& reserved = leases_.at(held.lease);
  reserved.generation = generation;
  reserved.image_disks = held.image_disks;
  reserved.is_alias = held.is_alias;
  note(held.lease);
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
  if (offer) keep(held, *offer);
  drained();
  if (offer) co_await take_back(held, *offer);
  done();
}

Task<> Reservations::take_back(AcquireRequest held, Generation offer) {
  held.presents = offer;
  held.wait = kWaitForever;
  held.reserves = held.is_invited = true;
  const AcquireResult next = co_await await_callback<AcquireResult>(
      loop_.scheduler(), [&](auto decided) { host_.acquire(held, decided); });
  if (next.outcome == AcquireResult::Outcome::kGranted) co_return keep(held, next.generation);
  host_.close_offer(held.lease, offer, [] {});
}

}  // namespace tenure
