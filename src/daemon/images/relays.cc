#include "daemon/images/relays.h"

#include <fmt/format.h>

namespace tenure {
namespace {

constexpr Notebook::Kind kKind = Notebook::Kind::kBundle;
constexpr Duration kLookEvery = 1s;

// A client's bundles have keys that start with random bytes.
std::string key_of(const std::string& lease, Generation won) {
  return fmt::format("relayed {} {}", won, lease);
}

}  // namespace

void Relays::note(const std::string& lease, Generation won, const Origin& origin) {
  notebook_.put(kKind, key_of(lease, won), origin.first, origin.generation, origin.tie,
                origin.user);
}

void Relays::forget(const std::string& lease, Generation won) {
  notebook_.erase(kKind, key_of(lease, won));
}

void Relays::relay(const std::string& lease, Generation won, const Origin& origin) {
  if (!node_.offer(lease, [] {}, origin.user, origin.tie)) return forget(lease, won);
  tasks_.spawn(keep_open(lease, won, origin));
}

std::vector<Kept> Relays::resume() {
  std::vector<Kept> taken;
  Notebook::Notes notes = notebook_.inherited(kKind);
  for (const Kept& kept : node_.kept()) {
    auto note = notes.extract(key_of(kept.lease, kept.generation));
    if (!note) continue;
    Origin origin;
    note.mapped().get(origin.first, origin.generation, origin.tie, origin.user);
    if (kept.offered) {
      tasks_.spawn(keep_open(kept.lease, kept.generation, origin));
    } else {
      relay(kept.lease, kept.generation, origin);
    }
    taken.push_back(kept);
  }
  return taken;
}

Task<> Relays::keep_open(std::string lease, Generation won, Origin origin) {
  const std::vector<std::string> leases{origin.first};
  for (;; co_await scheduler_.sleep(kLookEvery)) {
    const ClusterStatus status = co_await look_at(leases);
    if (!status.problem.empty() || status.leases.empty()) continue;
    const LeaseStatus& first = status.leases.front();
    if (first.holder ? first.holder->generation != origin.generation : first.claimants.empty())
      break;
  }
  node_.close_offer(lease, won, [] {});
  forget(lease, won);
}

void Relays::await_end(std::vector<std::string> leases, Tie tie, std::function<void()> done) {
  leases.empty() ? done() : tasks_.spawn(watch(std::move(leases), tie, std::move(done)));
}

Task<> Relays::watch(std::vector<std::string> leases, Tie tie, std::function<void()> done) {
  // An offer that is being closed shows neither its tie nor its holder.
  const auto is_relayed = [tie](const LeaseStatus& lease) {
    return lease.tie == tie || (lease.state == LeaseStatus::State::kEnding && !lease.holder);
  };
  for (;; co_await scheduler_.sleep(kLookEvery / 4)) {
    const ClusterStatus status = co_await look_at(leases);
    if (status.problem.empty() && std::ranges::none_of(status.leases, is_relayed)) break;
  }
  done();
}

Task<ClusterStatus> Relays::look_at(std::vector<std::string> leases) {
  co_return co_await await_callback<ClusterStatus>(
      scheduler_, [&](auto done) { node_.status(leases, done, {.only_holders = true}); });
}

}  // namespace tenure
