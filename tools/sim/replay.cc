#include "sim/replay.h"

#include <algorithm>
#include <map>

#include "sim/world/faults.h"
#include "sim/world/handover.h"
#include "sim/world/luns.h"

namespace tenure::sim {
namespace {

using judge::Action;
using judge::Event;

constexpr Duration kLongestCampaign = 1000h;
// Each joiner has a copy of every disk's table in memory, and here they all share one machine's.
constexpr size_t kMostJoining = 100;

Speed speed_of(const judge::DiskSpeed& speed, Traffic traffic = Traffic::kAll) {
  return {.latency = from_seconds(speed.latency_ms.value_or(0) / 1000),
          .jitter = from_seconds(speed.jitter_ms.value_or(0) / 1000),
          .iops = speed.iops,
          .mib_s = speed.mib_s,
          .traffic = traffic};
}

Cut cut_of(judge::CutMode mode) {
  if (mode == judge::CutMode::kSilent) return Cut::kHoldRequests;
  return mode == judge::CutMode::kError ? Cut::kErrors : Cut::kLoseReplies;
}

Part part_of(judge::Frozen frozen) {
  if (frozen == judge::Frozen::kWholeHost) return Part::kWholeHost;
  return frozen == judge::Frozen::kDaemon ? Part::kDaemon : Part::kClients;
}

// 5 s is the recovery_tmo that multipathd gives iSCSI.
constexpr Hostility kOnLuns{.keeps_writes = true, .kernel_patience = 5s, .numbers_luns = true};

Setup setup_for(const judge::Workload& workload, Tracing tracing, bool luns) {
  const judge::Cluster& cluster = workload.cluster;
  Hostility hostility = luns ? kOnLuns : Hostility{.proves_connections = true};
  hostility.moves_disks = cluster.spare_luns;
  return {.seed = cluster.seed,
          .hosts = cluster.hosts,
          .disks = cluster.disks + cluster.spare_disks,
          .timers = cluster.timers,
          .speed = speed_of(cluster.disk),
          .queue = cluster.queue,
          .hostility = hostility,
          .tracing = tracing,
          .kept = cluster.spare_disks > 0 ? first_places(cluster.disks) : DiskSet(),
          .starts_small = cluster.spare_disks > 0};
}

void count_from(Instant origin, judge::History& history) {
  const auto shift = [&](auto&... kinds) {
    (std::ranges::for_each(kinds, [&](auto& record) { record.t -= origin; }), ...);
  };
  shift(history.starts, history.joins, history.resumptions, history.downs, history.results,
        history.endings, history.writes, history.faults, history.skips, history.io);
  for (judge::ResultRecord& result : history.results) result.asked -= origin;
}

class Replayer {
 public:
  Replayer(const judge::Workload& workload, Tracing tracing, bool luns)
      : workload_(workload), world_(setup_for(workload, tracing, luns)), faults_(world_) {}

  Result<Replayed> run() {
    if (auto started = start_cluster(); !started) return tl::make_unexpected(started.error());
    const Instant origin = world_.now();
    context().trace("time 0");
    for (const DiskNumber disk : world_.all_disks()) world_.array(disk).take_io();
    record_io_later();
    for (const Event& event : workload_.events) {
      if (event.at > workload_.cluster.duration) break;
      world_.run_until(origin + event.at);
      if (!world_.halted()) play(event);
    }
    world_.run_until(origin + workload_.cluster.duration);
    count_from(origin, context().history);
    context().history.add(judge::EndRecord{world_.now() - origin});
    return Replayed{std::move(context().history), context().failures};
  }

 private:
  struct Change {
    HostNumber host = 0;
    Boot* asked = nullptr;
    bool is_done = false;
  };

  Context& context() { return world_.context(); }

  Result<> start_cluster() {
    const judge::Cluster& cluster = workload_.cluster;
    Hosts hosts = world_.all_hosts();
    std::erase_if(hosts, [&](HostNumber host) { return std::ranges::count(cluster.down, host); });
    const auto all_joined = [&] {
      // A claimant that is reset is started again: the workload has not begun.
      size_t joining = world_.hosts_up().size() - world_.members().size();
      for (const HostNumber host : hosts) {
        if (world_.boot(host) == nullptr && joining++ < kMostJoining) world_.start(host);
      }
      const auto votes = [this](HostNumber host) {
        return !world_.boot(host)->daemon().node().vitals().on_probation;
      };
      return world_.members().size() == hosts.size() && std::ranges::all_of(hosts, votes);
    };
    const Duration limit = 20 * cluster.timers.fence;
    if (world_.run_until(all_joined, limit, 100ms)) return {};
    if (world_.halted()) return failure("before time 0, {}", context().failures.front());
    return failure("only {} of {} hosts joined in {} s", world_.members().size(), hosts.size(),
                   to_seconds(limit));
  }

  void record_io_later() {
    context().timeline.after(1s, [this] {
      for (const DiskNumber disk : world_.all_disks()) {
        context().history.add(world_.array(disk).take_io());
      }
      record_io_later();
    });
  }

  void play(const Event& event) {
    faults_.set_line(event.line);
    const Hosts hosts = !event.all_hosts                     ? event.hosts
                        : event.action == Action::kStartHost ? world_.all_hosts()
                                                             : world_.hosts_up();
    switch (event.action) {
      case Action::kHandover:
        return hand_over(event);
      case Action::kCut:
        return faults_.cut(hosts, event.disks, cut_of(event.mode), *event.length, event.traffic);
      case Action::kStall:
        return faults_.stall(event.disks, *event.length, event.traffic);
      case Action::kSlow:
        return faults_.slow(event.disks, speed_of(event.speed, event.traffic), *event.length);
      case Action::kReplaceDisk:
        for (const DiskNumber disk : event.disks) change_in_turn(event, disk);
        return;
      case Action::kGrow:
      case Action::kShrink:
      case Action::kRaiseLevel:
        return change_in_turn(event, 0);
      default:
        for (const DiskNumber disk : event.disks) play_on_disk(event, disk);
        for (const HostNumber host : hosts) play_on_host(event, host);
    }
  }

  void play_on_host(const Event& event, HostNumber host) {
    if (event.action == Action::kAcquire || event.action == Action::kCampaign) {
      return ask(event, host);
    }
    Boot* boot = world_.boot(host);
    if ((boot == nullptr) != (event.action == Action::kStartHost)) return skip(event, host);
    switch (event.action) {
      case Action::kStartHost:
        return start_host(event, host);
      case Action::kUpgradeHost:
        return faults_.kill_daemon(host, 0s);
      case Action::kRelease:
        for (const std::string& lease : event.leases) boot->clients().release(lease);
        return;
      case Action::kKillHost:
        if (!event.after_renewal) return faults_.kill_host(host);
        return context().traps.set(host, Moment::kExtend, 1,
                                   [boot](DiskNumber) { boot->power_off(judge::Why::kKilled); });
      case Action::kStopHost:
        return boot->stop();
      case Action::kFreezeHost:
        return faults_.freeze(host, part_of(event.only), *event.length);
      default:
        return faults_.kill_daemon(host, event.length);
    }
  }

  void ask(const Event& event, HostNumber host) {
    const bool election = event.action == Action::kCampaign;
    std::vector<Ask> asks;
    for (const std::string& lease : event.leases) {
      if (!takes_requests(host)) {
        record_unasked(event, host, lease, judge::Outcome::kSkipped);
        continue;
      }
      asks.push_back({.lease = lease,
                      .wait = election ? kLongestCampaign : event.wait,
                      .hold = event.hold,
                      .write_every = event.write_every,
                      .election = election,
                      .shared = event.shared,
                      .line = event.line});
    }
    if (asks.empty()) return;
    Clients& clients = world_.boot(host)->clients();
    if (event.together) {
      clients.acquire_all(std::move(asks));
    } else {
      for (Ask& one : asks) clients.acquire(std::move(one));
    }
  }

  void hand_over(const Event& event) {
    for (const std::string& lease : event.leases) {
      const auto missed = [this, &event, &lease](HostNumber host, judge::Outcome outcome) {
        record_unasked(event, host, lease,
                       takes_requests(host) ? outcome : judge::Outcome::kSkipped);
      };
      if (!takes_requests(event.from) || !takes_requests(event.to)) {
        missed(event.to, judge::Outcome::kSkipped);
        continue;
      }
      start_handover(world_, {.from = event.from,
                              .to = {event.to},
                              .lease = lease,
                              .wait = event.wait,
                              .line = event.line,
                              .missed = missed});
    }
  }

  void record_unasked(const Event& event, HostNumber host, const std::string& lease,
                      judge::Outcome outcome) {
    const judge::Boot number = world_.boots(host).size();
    context().history.add(judge::ResultRecord{world_.now(), event.line, world_.now(), host, number,
                                              lease, outcome, 0,
                                              event.action == Action::kCampaign});
  }

  bool takes_requests(HostNumber host) {
    return world_.boot(host) != nullptr && !world_.boot(host)->clients().shutting_down();
  }

  // A host keeps no state but its name.
  void start_host(const Event& event, HostNumber host) {
    const bool clone = event.host_state == judge::HostState::kClone;
    world_.start(host, {.name = clone ? fmt::format("clone-of-{}", event.clone_of) : "",
                        .host_id = event.host_id,
                        .clock_rate = event.clock_rate,
                        .line = event.line});
  }

  void play_on_disk(const Event& event, DiskNumber disk) {
    Array& array = world_.array(disk);
    if (event.action == Action::kRemoveDisk || event.action == Action::kAddDisk)
      return run_command(event, disk);
    if (array.up() == (event.action == Action::kStartDisk)) return skip(event, {});
    switch (event.action) {
      case Action::kSnapshotDisk:
        snapshots_.insert_or_assign(disk, array.storage());
        return;
      case Action::kKillDisk:
        return faults_.kill_disk(disk);
      case Action::kStartDisk:
        return start_disk(event, disk);
      case Action::kCorrupt:
        return array.storage().corrupt(event.sector, context().random);
      default:
        return run_command(event, disk);
    }
  }

  void start_disk(const Event& event, DiskNumber disk) {
    Storage& storage = world_.array(disk).storage();
    if (event.disk_state == judge::DiskState::kEmpty) storage = world_.blank_disk();
    if (event.disk_state == judge::DiskState::kSnapshot) {
      if (!snapshots_.contains(disk)) return skip(event, {});
      storage = snapshots_.at(disk);
    }
    faults_.start_disk(disk);
  }

  void run_command(const Event& event, DiskNumber disk) {
    const Hosts members = world_.members();
    if (members.empty()) return skip(event, {});
    Clients& clients = world_.boot(members.front())->clients();
    const auto done = [this, &event](Result<> outcome) {
      if (!outcome) skip(event, {});
    };
    if (event.action == Action::kRemoveDisk) return clients.remove_disk(disk, false, done);
    if (event.action == Action::kAddDisk) return clients.add_disk(disk, done);
    clients.repair_disk_of_same_array(disk, done);
  }

  // As in the lab, each change waits for the one before, and is given again if it fails.
  void change_in_turn(const Event& event, DiskNumber disk) {
    changes_.emplace_back(&event, disk);
    if (changes_.size() == 1) begin_change();
  }

  void begin_change() {
    const auto [event, disk] = changes_.front();
    if (event->action == Action::kReplaceDisk) {
      faults_.crash_disk(disk, 1ms, 1ms);
      add_lun(context(), world_.array(disk), world_.setup().hosts, world_.blank_disk());
    }
    keep_changing(std::make_shared<Change>());
  }

  void keep_changing(const std::shared_ptr<Change>& change) {
    const auto [event, disk] = changes_.front();
    if (change->is_done) {
      changes_.pop_front();
      return changes_.empty() ? void() : begin_change();
    }
    context().timeline.after(1s, [=, this] { keep_changing(change); });
    const Hosts members = world_.members();
    if (members.empty() || (change->asked && change->asked == world_.boot(change->host))) return;
    change->host = context().random.pick(members);
    change->asked = world_.boot(change->host);
    const auto done = [change](const Result<>& outcome) {
      change->is_done = outcome.has_value();
      change->asked = nullptr;
    };
    Clients& clients = change->asked->clients();
    if (event->action == Action::kReplaceDisk)
      return clients.replace_disk(disk, newest_address(context(), disk), true, done);
    const DiskSet spare = first_places(world_.setup().disks) & ~world_.setup().kept;
    if (event->action == Action::kGrow) return clients.add_disks(spare, done);
    if (event->action == Action::kShrink) return clients.remove_disks(spare, true, done);
    done({});  // The simulator has only this release.
  }

  void skip(const Event& event, std::optional<HostNumber> host) {
    context().history.add(judge::SkippedRecord{world_.now(), event.line, host});
  }

  const judge::Workload& workload_;
  World world_;
  Faults faults_;
  std::deque<std::pair<const Event*, DiskNumber>> changes_;
  std::map<DiskNumber, Storage> snapshots_;
};

}  // namespace

Result<Replayed> replay(const judge::Workload& workload, Tracing tracing, bool luns) {
  if (workload.cluster.spare_luns && workload.cluster.spare_disks > 0)
    return failure("the simulator plays spare disks or spare LUNs, but not both");
  return Replayer(workload, tracing, luns).run();
}

}  // namespace tenure::sim
