#include "sim/world/conduct.h"

#include <algorithm>
#include <utility>

#include "sim/world/values.h"

namespace tenure::sim {

void Conduct::arms(Time deadline, const Timers& timers) {
  deadline_ = asked_ = noted_ = deadline;
  timers_ = timers;
}

void Conduct::joins(HostId id) {
  predecessor_ = std::exchange(context_.ledger.ids[id], this);
  if (predecessor_ != nullptr) {
    check_takeover(fmt::format("ID {}", id), predecessor_->deadline() + kQuickestDrain);
  }
  check_saved(deadline_);
  check_expiry_later(runtime_->process().time_lost());
}

void Conduct::resumes(Runtime& runtime, const std::vector<Kept>& kept, bool joined) {
  for (size_t disk = 0; disk < runtime.connections().size(); ++disk)
    runtime.connections()[disk].succeed(runtime_->connections()[disk]);
  runtime_ = &runtime;
  retired_ = false;
  // The last daemon may have died between its last extension and its note of that. The feeder keeps
  // the later deadline, though the RenewalLimit may now allow this daemon less.
  asked_ = noted_;
  // The new process may have been frozen already, as it made its node.
  if (joined) check_expiry_later({});
  for (auto& [name, lease] : context_.ledger.leases)
    lease.presenter_died |= std::ranges::count(lease.presenters, this) > 0;
  // The last daemon's last steps may have come to nothing. The clients check `kept` itself.
  for (auto& [name, share] : shares_) {
    share.readers = std::ranges::count(kept, Kept{name, share.generation, false});
    share.offers = std::ranges::count(kept, Kept{name, share.generation, true});
  }
}

// A step that began in time may be frozen after its last look at the clock, so the checks on the
// expiry go by when the step began.
void Conduct::extends(Time deadline, const Timers& timers) {
  if (!runtime_->process().alive()) return;
  if (context_.now() > expiry()) context_.fail("host {} renews after its expiry", host_);
  timers_ = timers;
  check_saved(deadline);
  if (deadline < asked_) context_.fail("host {} takes its deadline to have moved back", host_);
  noted_ = std::exchange(asked_, deadline);
  deadline_ = std::max(deadline_, deadline);
}

// The expiry stays, unless it would then be within 2 s of the deadline.
void Conduct::hastens(Time deadline) {
  const Duration gain = std::max(deadline_ - deadline, 0us);
  deadline_ -= gain;
  timers_.fence -= gain;
  timers_.expiry = std::min<Duration>(timers_.expiry, timers_.fence - 2s);
}

void Conduct::grants(const AcquireRequest& request, Generation generation, Instant asked) {
  context_.ledger.granted.emplace(request.lease, generation);
  if (!runtime_->process().alive()) return;
  if (context_.now() > expiry()) {
    context_.fail("host {} grants {} after its expiry", host_, request.lease);
  }
  if (!on_a_majority([&](const Connection& disk) { return disk.last_landing() >= asked; })) {
    context_.fail("host {} grants {}, but has not written to a majority since it was asked", host_,
                  request.lease);
  }
  if (request.shared) return grants_share(request, generation);
  if (request.presents != 0) context_.ledger.leases[request.lease].taken = true;
  runtime_->process().emit([this, request, generation] {
    Ledger::Lease& lease = context_.ledger.leases[request.lease];
    check_offer(request, lease);
    const Ledger::Lease last = std::exchange(lease, {this, lease.aborted, generation});
    lease.has_an_image = request.image_disks != DiskSet();
    const Duration drain = least_drain(request);
    check_takeover(request.lease, last.holder != nullptr
                                      ? last.holder->deadline() + (last.has_an_image ? drain : 0s)
                                      : last.aborted + drain);
    check_readers_gone(request, drain);
    check_value(context_, request.lease, generation, request.value);
  });
}

void Conduct::releases(const std::string& name, ImageWrites writes) {
  if (Share& share = shares_[name]; share.readers > 0) {
    --share.readers;
    if (writes == ImageWrites::kAborted) context_.ledger.readers[name].aborted = context_.now();
    return;
  }
  // A frozen step may grant and release, and the two must take effect in that order.
  runtime_->process().emit([this, name, writes] {
    Ledger::Lease& lease = context_.ledger.leases[name];
    if (lease.holder != this) return;
    lease.holder = nullptr;
    if (writes == ImageWrites::kAborted) lease.aborted = context_.now();
  });
}

std::vector<uint64_t> Conduct::requests_so_far() const {
  std::vector<uint64_t> ids;
  for (const Connection& connection : runtime_->connections())
    ids.push_back(connection.last_request());
  return ids;
}

void Conduct::disarms(const std::vector<uint64_t>& requests_before,
                      std::optional<SectorNo> spared) {
  for (size_t disk = 0; disk < requests_before.size(); ++disk) {
    if (runtime_->connections()[disk].may_still_send_writes(requests_before[disk], spared)) {
      context_.fail("host {} disarms while it has writes in flight", host_);
    }
  }
}

bool Conduct::has_drained_predecessors(size_t disk) const {
  for (const Conduct* old = predecessor_; old != nullptr; old = old->predecessor_) {
    if (old->runtime_->connections()[disk].has_unended_writes()) return false;
  }
  return true;
}

template <typename Predicate>
bool Conduct::on_a_majority(Predicate holds_for) const {
  const std::deque<Connection>& disks = runtime_->connections();
  DiskSet counted;
  for (size_t disk = 0; disk < disks.size(); ++disk)
    counted[disk] = holds_for(disks[disk]) && has_drained_predecessors(disk);
  return 2 * counted.count() > disks.size() ||
         std::ranges::any_of(context_.sides,
                             [&](DiskSet side) { return is_majority_of(side, counted); });
}

void Conduct::check_saved(Time deadline) {
  const Instant dated = clock_.instant_of(deadline - timers_.fence);
  if (on_a_majority([&](const auto& disk) { return disk.newest_landed_was_sent() >= dated; }))
    return;
  context_.fail("host {} dates a renewal {:.6f} s, but no majority that counts has a write since",
                host_, to_seconds(dated));
}

Duration Conduct::least_drain(const AcquireRequest& request) const {
  const DiskNumber array = context_.image_disk(request.lease);
  return request.image_disks == DiskSet() || context_.destroyed[array] ? 0s : kQuickestDrain;
}

void Conduct::check_takeover(std::string_view what, Instant earliest) {
  if (context_.now() >= earliest) return;
  context_.fail("host {} takes {} {:.6f} s before its last holder's writes must have ended", host_,
                what, to_seconds(earliest - context_.now()));
}

// Blames the node only for a moment that it has had to itself, unfrozen.
void Conduct::check_expiry_later(Duration time_lost) {
  constexpr Duration kMoment = 10ms;
  Process& process = runtime_->process();
  const Duration left = std::max<Duration>(expiry() - context_.now(), 0s);
  process.after(left + kMoment, [this, &process, time_lost, was_due = expiry()] {
    if (retired_) return;
    if (expiry() == was_due && process.time_lost() == time_lost) {
      return context_.fail("host {} has expired, and has not said so", host_);
    }
    check_expiry_later(process.time_lost());
  });
}

}  // namespace tenure::sim
