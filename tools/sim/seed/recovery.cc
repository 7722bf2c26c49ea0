#include "sim/seed/recovery.h"

#include <fmt/ranges.h>

#include <set>

#include "protocol/layout/pulse.h"
#include "protocol/time_to_ripen.h"
#include "sim/seed/resizing.h"
#include "sim/seed/voting.h"

namespace tenure::sim {
namespace {

// A feeder that dies while it opens the device leaves the device's own timeout running.
constexpr Duration kSlowestReset = 2 * DeviceTraits().timeout;
// Claimants that collide can all lose, and then the ID is out of use for a round.
constexpr int kClaimRounds = 10;

void trace_disks_in_trouble(World& world) {
  for (const HostNumber host : world.members()) {
    for (const auto& disk : world.boot(host)->daemon().node().vitals().disks) {
      if (disk.status.state == DiskStatus::State::kOk) continue;
      world.context().trace("host {} says of {}: {}", host, disk.status.address,
                            disk.status.detail);
    }
  }
}

bool keeps_a_write(World& world, Instant sent_by) {
  return std::ranges::any_of(world.hosts_up(), [&](HostNumber host) {
    return std::ranges::any_of(world.boot(host)->daemon().kept_writes(),
                               [&](const RequestPtr& write) { return write->sent <= sent_by; });
  });
}

}  // namespace

// The time to notice a death, declare it, drain, and claim what it left.
Duration Recovery::round() const {
  const Timers& timers = plan_.setup.timers;
  return plan_.setup.longest_fence() + timers.renew + 3 * kDrain;
}

// What each grant takes for want of a disk. A host also lacks one while it drains a failed write.
Duration Recovery::ripening() {
  // A ballot also goes without a disk that fails its read, or still owes it an answer.
  const bool is_spoiled = std::ranges::any_of(world_.all_disks(), [this](DiskNumber disk) {
    return !world_.array(disk).storage().can_read({0, UINT32_MAX});
  });
  const bool may_lag = std::ranges::any_of(world_.members(), [this](HostNumber host) {
    return std::ranges::any_of(world_.all_disks(), [&](DiskNumber disk) {
      return world_.boot(host)->daemon().connection(disk).awaits_a_lost_answer();
    });
  });
  const bool lacks_one = lost_.any() || !distrusted_disk().empty() || is_spoiled || may_lag;
  return lacks_one ? time_to_ripen(plan_.setup.timers) : 0s;
}

bool Recovery::demand(const Complaint& complaint, Duration limit, Duration period) {
  std::string wrong;
  world_.run_until([&] { return (wrong = complaint()).empty(); }, limit, period);
  if (!wrong.empty() && !world_.halted()) {
    trace_disks_in_trouble(world_);
    world_.context().fail("no progress in {} s: {}", to_seconds(limit), wrong);
  }
  return !world_.halted();
}

void Recovery::run(Caretaker& caretaker, const ContentFaults& contents) {
  // A lost write is a fault until the kernel gives it up, and its abort may wait for another's.
  const Duration kept = 2 * plan_.setup.hostility.kernel_patience.value_or(0s);
  const auto calm = [&] {
    const Instant ended = story_.calm_at();
    const bool lasts =
        world_.now() - kept <= ended && (world_.now() <= ended || keeps_a_write(world_, ended));
    return !lasts && (contents.idle() || contents.catching_up());
  };
  world_.run_until(calm, 1h, 100ms);
  if (world_.halted()) return;
  world_.context().trace("HEALED");
  const Instant healed = world_.now();
  caretaker.heal();
  if (contents.progress_waived()) return world_.run_for(2 * round());
  const bool needs_a_bad_door = std::ranges::any_of(
      contents.ids_with_bad_doors(), [&](HostId id) { return caretaker.may_demand(id); });
  // With a long span, a host can come back from a cut and find a loss that the others had healed.
  if (plan_.setup.longer_fence > 0s && plan_.forgetting) world_.run_for(2 * round());
  const Duration to_join = kSlowestReset + kClaimRounds * round();
  const auto unvoting = [&] {
    if (contents.progress_waived()) return std::string();
    const std::string wrong = disk_without_a_vote(world_);
    return wrong.empty() && plan_.resizing ? array_without_a_place(world_) : wrong;
  };
  // A command may still be waiting for its turn.
  if (plan_.resizing || plan_.setup.hostility.moves_disks) world_.run_for(2 * round() + 15s);
  if ((plan_.voting || plan_.resizing) && !demand(unvoting, to_join + 5min, round())) return;
  if (contents.idle() && random_.chance(plan_.rare ? 0.5 : 0.2) && !needs_a_bad_door) {
    // The first claim behind a gate needs every disk. All later ones must do with a majority.
    if (caretaker.demands_the_last_gate() && !demand([&] { return unclaimed_gate(); }, to_join))
      return;
    lose_a_minority();
  }
  if (random_.chance(0.75)) {
    for (const HostNumber host : world_.hosts_up()) world_.boot(host)->clients().cancel_all();
  }

  const auto repaired = [&] {
    return contents.idle() || contents.progress_waived() ? "" : "a disk has not been repaired";
  };
  if (!demand(repaired, to_join) || contents.progress_waived()) return;
  if (!demand([&] { return unsettled_host(healed); }, to_join)) return;
  if (!demand([&] { return undeclared_disk(); }, 3 * round(), 1s)) return;
  if (!demand([&] { return open_offer(); }, 3 * round())) return;
  if (!demand([&] { return unfinished_call(); }, 3 * round())) return;
  if (!demand([&] { return false_status(); }, 3 * round(), round() / 10)) return;
  if (!demand([&] { return distrusted_disk(); }, round())) return;
  if (!demand([&] { return unvouched_cache(); }, 3 * round())) return;
  for (const std::string& lease : usable_leases()) {
    if (!demand([&] { return false_busy(lease); }, round(), 1s)) return;
  }
  if (plan_.watching && !demand([&] { return false_watch(); }, round())) return;
  pass_leases_round();
  if (!world_.halted() && plan_.sharing > 0) starve_nobody();
  if (!world_.halted() && plan_.watching) watch_a_leader_come_and_go();
  if (!world_.halted()) hand_a_lease_over();
  // A vote that was ordered just before the healing may still hold its lease.
  if (lost_.none()) demand([&] { return stuck_entry(); }, (plan_.voting ? 3 : 1) * round(), 1s);
}

std::string Recovery::unvouched_cache() {
  const Layout layout = plan_.setup.layout();
  for (const HostNumber host : layout.has_cache() ? world_.members() : Hosts()) {
    for (const DiskNumber disk : world_.all_disks()) {
      const Buffer slot =
          world_.array(disk).storage().read(layout.pulse(*story_.id_of(host), 0), 1);
      if (!lost_[disk] && decode_pulse(sector_at(*slot, 0)).cache.word == Voucher::kNone)
        return fmt::format("host {} has no voucher for the cache of disk {}", host, disk);
    }
  }
  return "";
}

std::string Recovery::unclaimed_gate() {
  const Layout layout = plan_.setup.layout();
  const uint32_t gate = layout.gate_of(layout.host_ids);
  for (HostId id = layout.host_ids; layout.has_gate(id) && layout.gate_of(id) == gate; --id) {
    const size_t shown_by = std::ranges::count_if(world_.all_disks(), [&](DiskNumber disk) {
      const Buffer record = world_.array(disk).storage().read(layout.record(id), 1);
      return stamp_of(sector_at(*record, 0)).epoch != 0;
    });
    if (shown_by > plan_.setup.minority()) return "";
  }
  return "no host has joined behind the last gate";
}

void Recovery::lose_a_minority() {
  for (const DiskNumber disk : random_.some(plan_.setup.minority(), plan_.setup.disks)) {
    lost_.set(disk);
    if (plan_.rare && random_.chance(0.5)) {
      world_.context().reach("sim: a disk hangs for good");
      story_.stall({disk}, 1000h);
      continue;
    }
    story_.kill_disk(disk);
    if (!plan_.rare || random_.chance(0.5)) continue;
    world_.array(disk).storage() = world_.blank_disk();
    world_.context().destroyed.set(disk);
  }
}

// The operator declares each destroyed array gone, after which its images' leases must move too.
std::string Recovery::undeclared_disk() {
  for (const DiskNumber disk : world_.all_disks()) {
    if (!world_.context().destroyed[disk] || gone_[disk]) continue;
    const auto result = std::make_shared<std::optional<Result<>>>();
    Boot& boot = *world_.boot(random_.pick(world_.members()));
    boot.clients().declare_disk_gone(disk, [result](Result<> done) { *result = std::move(done); });
    world_.run_until([&] { return result->has_value(); }, 3 * round());
    if (const Result<> done = result->value_or(failure("the command did not return")); !done)
      return fmt::format("disk {} cannot be declared gone: {}", disk, done.error());
    world_.context().reach("sim: a disk is declared gone");
    gone_.set(disk);
  }
  return "";
}

std::string Recovery::unsettled_host(Instant healed) {
  // An ID is kept unused while an offer is open and only a lost disk can say what it took.
  if (lost_.any() &&
      world_.context().reached.contains("join: the predecessor may have taken an open offer"))
    open_offer();
  for (const HostNumber host : world_.all_hosts()) {
    Boot* boot = world_.boot(host);
    if (boot != nullptr && !boot->daemon().fatal_error().empty()) {
      return fmt::format("host {} gave up: {}", host, boot->daemon().fatal_error());
    }
    if (boot == nullptr || !boot->member()) return fmt::format("host {} has not joined", host);
    // One that is told to stop must drain, which a lost disk can prevent.
    if (boot->clients().shutting_down() && lost_.any()) story_.kill_host(host);
    if (boot->clients().shutting_down()) return fmt::format("host {} has not left", host);
    const bool renewed = boot->fence().deadline() >
                         healed + Span{.fence = plan_.setup.longest_fence()}.fence_with_drift();
    if (!renewed || !boot->fence().feeder().alive()) {
      return fmt::format("host {} has neither renewed nor been reset", host);
    }
    if (boot->daemon().process().alive() && boot->daemon().node().vitals().on_probation)
      return fmt::format("host {} is still on probation", host);
  }
  return "";
}

// Nobody may rewrite some unreadable sectors, such as a door.
bool Recovery::is_at_its_best(DiskNumber disk, const DiskStatus& status) {
  const bool spoiled = !world_.array(disk).storage().can_read({0, UINT32_MAX});
  return spoiled ? status.is_usable() : status.state == DiskStatus::State::kOk;
}

// A host that had just reconnected when a disk was lost waits a fence time, though others need not.
std::string Recovery::distrusted_disk() {
  for (const HostNumber host : world_.members()) {
    const Vitals vitals = world_.boot(host)->daemon().node().vitals();
    for (DiskNumber disk = 0; disk < vitals.disks.size(); ++disk) {
      if (!lost_[disk] && !is_at_its_best(disk, vitals.disks[disk].status))
        return fmt::format("host {} finds fault with disk {}: {}", host, disk,
                           vitals.disks[disk].status.detail);
    }
  }
  return "";
}

std::string Recovery::unfinished_call() {
  for (const HostNumber host : world_.hosts_up()) {
    const Clients& clients = world_.boot(host)->clients();
    if (const std::string call = clients.unfinished(); !call.empty()) {
      return fmt::format("{} on host {} has not returned", call, host);
    }
    if (lost_.none() && !clients.releasing().empty()) {
      return fmt::format("host {} has not released {}", host, *clients.releasing().begin());
    }
  }
  return "";
}

Boot* Recovery::holder_of(const std::string& lease) {
  for (const HostNumber host : world_.hosts_up()) {
    const auto& holdings = world_.boot(host)->clients().holdings();
    const auto found = holdings.find(lease);
    if (found != holdings.end() && !found->second.ask.shared) return world_.boot(host);
  }
  return nullptr;
}

// A lost disk never drains. That blocks its own images, and any holder that named no disk.
std::vector<std::string> Recovery::usable_leases() {
  std::vector<std::string> leases = plan_.leases;
  std::erase_if(leases, [&](const std::string& lease) {
    const DiskSet undrainable = lost_ & ~gone_;
    if (undrainable.none() || !has_image(lease)) return false;
    return undrainable[world_.context().image_disk(lease)] ||
           std::ranges::any_of(world_.hosts_up(), [&](HostNumber host) {
             return world_.boot(host)->clients().releasing().contains(lease);
           });
  });
  return leases;
}

std::string Recovery::false_status() {
  const HostNumber asker = random_.below(plan_.setup.hosts);
  const std::vector<std::string> leases = usable_leases();
  const std::optional<ClusterStatus> status = story_.status(asker, leases);
  if (!status) return fmt::format("status on host {} does not answer", asker);
  if (!status->problem.empty()) return "status says: " + status->problem;
  if (status->own_id != story_.id_of(asker)) return "status gives the wrong ID for its own host";

  for (const DiskNumber disk : world_.all_disks()) {
    const DiskStatus& listed = status->disks.at(disk);
    if (is_at_its_best(disk, listed) != lost_[disk]) continue;
    return fmt::format("status on host {} is wrong about disk {}: {}", asker, disk, listed.detail);
  }
  std::set<HostId> listed;
  std::set<HostId> running;
  for (const HostStatus& host : status->hosts) {
    if (host.state == HostStatus::State::kLive) listed.insert(host.id);
  }
  for (const HostNumber host : world_.members()) running.insert(*story_.id_of(host));
  if (listed != running) {
    return fmt::format("status on host {} lists IDs {} as live, not {}", asker, listed, running);
  }
  for (const std::string& lease : leases) {
    const auto found = std::ranges::find(status->leases, lease, &LeaseStatus::lease);
    if (found == status->leases.end()) return "status leaves out " + lease;
    if (std::string wrong = false_lease(*found); !wrong.empty()) return "status " + wrong;
    if (std::string wrong = false_readers(*found); !wrong.empty()) return "status " + wrong;
  }
  return "";
}

std::string Recovery::false_lease(const LeaseStatus& lease) {
  Boot* holder = holder_of(lease.lease);
  if (holder == nullptr) {
    if (!lease.holder) return "";
    return fmt::format("says that ID {} holds {}, but nobody does", lease.holder->id, lease.lease);
  }
  const Generation generation = holder->clients().holdings().find(lease.lease)->second.generation;
  if (lease.holder && lease.holder->id == holder->daemon().id() &&
      lease.holder->generation == generation && lease.holder->host_name == holder->options().name) {
    return "";
  }
  return fmt::format("does not say that host {} holds {}", holder->host(), lease.lease);
}

std::string Recovery::false_busy(const std::string& lease) {
  const auto holds = [&](HostNumber host) {
    return world_.boot(host)->clients().holdings().contains(lease);
  };
  if (std::ranges::none_of(world_.hosts_up(), holds)) return "";
  const AcquireResult result =
      story_.await(story_.ask(random_.below(plan_.setup.hosts),
                              {.lease = lease, .hold = 1ms, .election = is_election(lease)}));
  if (result.outcome == AcquireResult::Outcome::kGranted) return "";
  const bool by_reader = result.holder && result.holder->shared;
  if (!result.holder) return "a refusal names nobody: " + result.reason;
  const std::string wrong =
      by_reader ? false_reader(lease, *result.holder) : false_lease({lease, result.holder});
  return wrong.empty() ? "" : "a refusal " + wrong;
}

// Every lease must reach each of a few hosts that want it at once.
void Recovery::pass_leases_round() {
  for (const HostNumber host : world_.hosts_up()) world_.boot(host)->clients().release_all();
  // Only then is it known which releases wait for a lost disk.
  if (lost_.any()) world_.run_for(plan_.setup.hostility.holder_patience + 1s);
  std::vector<std::pair<std::string, const Story::Call*>> calls;
  for (const std::string& lease : usable_leases()) {
    for (const HostNumber host : random_.some(random_.between(1, 3), plan_.setup.hosts)) {
      Ask ask{.lease = lease, .wait = 3 * round(), .hold = 10ms, .election = is_election(lease)};
      if (has_image(lease)) ask.write_every = 1s;
      calls.emplace_back(lease, &story_.ask(host, std::move(ask)));
    }
  }
  for (const auto& [lease, call] : calls) {
    const AcquireResult result = story_.await(*call);
    if (call->granted() || world_.halted()) continue;
    world_.context().fail("no progress: host {} cannot get {}: {}", call->host, lease,
                          result.reason);
  }
  // Lets abandoned writes land, so that the checker sees them.
  world_.run_for(kDrain + 500ms);
}

}  // namespace tenure::sim
