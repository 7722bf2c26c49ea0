#include "protocol/admin/certain_fence.h"

#include <set>

#include "base/in_quotes.h"
#include "protocol/admin/reset_orders.h"
#include "protocol/lost/lost_leases.h"
#include "protocol/node_lease.h"
#include "protocol/requests/status.h"

namespace tenure {
namespace {

using enum AcquireResult::Outcome;
using State = HostStatus::State;

// Between two requests, the command sees whether it is still wanted, and who has the lease.
constexpr Duration kWaitOfARequest = 5s;
constexpr Duration kPatienceWithReads = 20s;
constexpr Duration kOrderAgainAfter = 1s;

class Fencer : CertainFence {
 public:
  explicit Fencer(CertainFence fence) : CertainFence(std::move(fence)) {}

  Task<Chore<>> run() {
    if (leases.lost() == nullptr)
      co_return setback(Setback::kRefused, std::string(kNoRoomForWills));
    const bool takes_a_share = scheduler_.defends("a-certain-fence-takes-a-share");
    if (takes_a_share) {
      if (Chore<> shared = co_await take_a_share(); !shared) co_return shared;
    }
    const std::optional<Chore<>> proof =
        co_await with_deadline(scheduler_, scheduler_.now() + kPatienceWithReads, prove_the_loss());
    if (takes_a_share) leases.release(lease_, ImageWrites::kEnded, [] {});
    co_return proof.value_or(unknown("too few disks answer"));
  }

 private:
  tl::unexpected<Setback> say(Setback::Kind kind, std::string_view what) const {
    return setback(kind, fmt::format("host {} {}", in_quotes(host), what));
  }
  tl::unexpected<Setback> unknown(std::string_view why) const {
    return say(Setback::kUnavailable, fmt::format("is not certain to be fenced: {}", why));
  }

  Task<AcquireResult> ask(Duration wait) {
    AcquireRequest request{.lease = lease_, .wait = wait, .shared = true};
    if (!scheduler_.defends("a-certain-fence-drains-every-disk")) request.image_disks = DiskSet();
    co_return co_await await_callback<AcquireResult>(
        scheduler_, [&](auto done) { leases.acquire(request, done); });
  }

  // A host may stop renewing just as its order lapses, and then has a whole fence time left.
  Time time_to_give_up() const {
    return scheduler_.now() + (gives_order ? 2 * disks.time_to_settle() : 0s) +
           disks.timers().drain + kPatienceWithReads;
  }

  Task<Chore<>> take_a_share() {
    const Time give_up = time_to_give_up();
    const Chore<Boots> boots = co_await find_the_running_boot();
    if (!boots) co_return tl::unexpected(boots.error());
    std::optional<Tasks> ordering;
    for (AcquireResult answer = co_await ask(0s); answer.outcome != kGranted;
         answer = co_await ask(kWaitOfARequest)) {
      if (answer.outcome == kRefused) co_return unknown(answer.reason);
      if (Chore<> goes_on = check_wanted(wanted); !goes_on) co_return goes_on;
      const std::optional<Holder>& holder = answer.holder;
      // Another host has it for a moment in `tenure lost --forget`.
      const bool is_held = holder && !holder->shared && holder->host_name == host &&
                           !roster.retired(holder->id, holder->epoch);
      if (is_held && !gives_order)
        co_return say(Setback::kBusy, "has its node lease, and has not been found dead");
      if (is_held && !boots->contains({holder->id, holder->epoch}) &&
          scheduler_.defends("a-certain-fence-orders-no-later-boot"))
        co_return say(Setback::kBusy, "has booted again, and has its node lease back");
      if (is_held && !ordering) ordering.emplace().spawn(keep_ordering(*holder));
      if (scheduler_.now() >= give_up) {
        co_return is_held ? say(Setback::kBusy, "did not obey, and has not been found dead")
                          : unknown(answer.reason);
      }
      // A request that is turned away at once must not be made again at once.
      if (answer.outcome == kUnavailable) co_await scheduler_.sleep(kOrderAgainAfter);
    }
    co_return {};
  }

  // The one that may be ordered, if any has no verdict yet. With two, a reset would prove nothing.
  using Boots = std::set<std::pair<HostId, Epoch>>;
  Task<Chore<Boots>> find_the_running_boot() {
    Boots boots;
    if (!gives_order) co_return boots;
    if (!co_await with_deadline(scheduler_, scheduler_.now() + kPatienceWithReads,
                                roster.read(disks.layout().table(), From::kMajority)))
      co_return unknown("too few disks answer");
    for (const HostId id : roster.live_ids()) {
      if (roster.record(id).host_name == host) boots.emplace(id, roster.incarnation(id).epoch);
    }
    if (boots.size() < 2 || !scheduler_.defends("a-certain-fence-orders-no-namesake"))
      co_return boots;
    co_return say(Setback::kBusy,
                  fmt::format("has joined as IDs {} and {}: it has just booted again, or has "
                              "another host's name",
                              boots.begin()->first, boots.rbegin()->first));
  }

  tl::unexpected<Setback> runs_without_the_lease(HostId id) const {
    return say(Setback::kBusy,
               fmt::format("has joined as ID {} without its node lease: it has just booted, does "
                           "not run tenure-node.service, or has another host's name",
                           id));
  }

  // The outcome of an order proves nothing here, and only makes the verdict come sooner. The orders
  // are for one incarnation, so they reset neither a later boot nor the ID's next holder.
  Task<> keep_ordering(Holder holder) {
    const Incarnation target = roster.incarnation(holder.id);
    while (target.epoch == holder.epoch && !roster.retired(holder.id, holder.epoch) &&
           !roster.record(holder.id).left) {
      std::ignore = co_await while_wanted(
          scheduler_, wanted,
          order_reset_of(disks, roster, chronicle, own_id, holder.id, target, host));
      if (!wanted() || !scheduler_.defends("a-certain-fence-orders-again")) co_return;
      co_await scheduler_.sleep(kOrderAgainAfter);
    }
  }

  // Call it with the share held.
  Task<Chore<>> prove_the_loss() {
    ClusterStatus status;
    const std::vector names{lease_};
    if (!co_await read_hosts_and_leases(disks, roster, areas, names, {}, status))
      co_return unknown("too few disks answer");
    if (!status.problem.empty()) co_return unknown(status.problem);
    std::erase_if(status.hosts, [&](const HostStatus& other) { return other.name != host; });

    const LostList list = co_await leases.lost()->list({.names = names});
    const bool is_lost = !list.leases.empty() && list.leases.front().host_name == host;
    if (!is_lost && scheduler_.defends("a-certain-fence-needs-a-loss"))
      co_return never_lost(status);
    // A maintenance may have been run on a backup, from before the host gave its lease up.
    if (is_lost && list.leases.front().generation <= disks.cluster().floor &&
        scheduler_.defends("a-loss-before-a-maintenance-is-no-proof")) {
      co_return say(Setback::kRefused,
                    "has not had its node lease since the last maintenance, so nothing shows that "
                    "it is down");
    }

    // A boot that never took the lease may not be waiting for it, and no drain check was for it.
    for (const HostStatus& other : status.hosts) {
      if (!is_lost || !scheduler_.defends("a-certain-fence-looks-for-later-boots")) break;
      if (other.state == State::kLive) co_return runs_without_the_lease(other.id);
      const LostLease& lost = list.leases.front();
      if (other.renewed_at > lost.generation && !co_await held(other, lost)) {
        co_return say(Setback::kRefused,
                      fmt::format("has since run as ID {} without its node lease, so nothing shows "
                                  "that it is down",
                                  other.id));
      }
    }
    co_return {};
  }

  // Release 0.5.0 does not state its boot. The estimate of that can seem to follow a grant that
  // came just after it, and then the will decides.
  Task<bool> held(HostStatus boot, LostLease lost) {
    if (boot.id != lost.host_id) co_return false;
    if (boot.boot <= lost.generation) co_return true;
    const Incarnation last = roster.incarnation(boot.id);
    if (last.epoch != boot.epoch || !scheduler_.defends("a-will-shows-who-held-it"))
      co_return false;
    co_return co_await leases.lost()->was_held_by(std::move(lost), last);
  }

  tl::unexpected<Setback> never_lost(const ClusterStatus& status) const {
    if (status.hosts.empty())
      return say(Setback::kRefused, "is not known, or has left the cluster: see `tenure status`");
    const HostStatus last = std::ranges::max(status.hosts, {}, &HostStatus::renewed_at);
    if (last.state == State::kLeft)
      return say(Setback::kRefused, "has left the cluster, so it may be running with no watchdog");
    return say(Setback::kRefused,
               fmt::format("{} without its node lease, so nothing would keep it from starting its "
                           "work again: see tenure-node.service",
                           last.state == State::kLive ? "runs" : "stopped renewing"));
  }

  Scheduler& scheduler_ = disks.scheduler();
  const std::string lease_ = node_lease_of(host);
};

}  // namespace

Task<Chore<>> fence_for_certain(CertainFence fence) {
  Fencer fencer(std::move(fence));
  co_return co_await fencer.run();
}

Result<> check_node_lease(const AcquireRequest& request, const Disks& disks,
                          std::string_view own_name, bool has_a_real_watchdog) {
  if (!is_node_lease(request.lease)) return {};
  Scheduler& scheduler = disks.scheduler();
  if (request.user != 0 && scheduler.defends("a-node-lease-is-roots"))
    return failure("names that start with \"{}\" are for `tenure node`, as root", kNodeLeasePrefix);
  if (!takes_a_node_lease(request)) return {};
  if (request.lease != node_lease_of(own_name) && scheduler.defends("a-node-lease-is-its-hosts"))
    return failure("this host's node lease is {}", in_quotes(node_lease_of(own_name)));
  if (!has_a_real_watchdog && request.value != kOnATrialWatchdog &&
      scheduler.defends("a-node-lease-needs-a-watchdog"))
    return failure("this host has a stand-in watchdog, so nothing could be certain of its reset");
  return {};
}

}  // namespace tenure
