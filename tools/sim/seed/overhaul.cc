#include "sim/seed/overhaul.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr Duration kPatience = 30min;
constexpr uint32_t kWritesInARun = 4;  // For each disk.

}  // namespace

void Overhaul::run() {
  world_.context().trace("OVERHAUL");
  const DiskNumber disk = random_.below(plan_.setup.disks);
  const Storage old_copy = world_.array(disk).storage();
  const HostNumber tool = any_host();
  take_leases(any_host());
  if (random_.chance(0.3) && runs_.emplace_back(world_, tool, pick_options()).await())
    return world_.context().fail("maintenance takes ID after ID from a running cluster");

  if (spare_disk_ && random_.chance(0.3)) {
    spare_disk_ = false;
    left_out_ = disk;
    story_.stall({disk}, random_.between(10s, 5min));
    world_.run_for(random_.up_to(2s));
  }
  take_hosts_down();
  for (uint32_t runs = random_.below(3); runs > 0; --runs) disturb_a_run();
  if (!finish()) return;

  if (spare_disk_ && random_.chance(0.4)) {
    world_.context().reach("sim: a disk is restored from before maintenance");
    story_.restore_disk(disk, old_copy, [](HostNumber) { return 1ms; });
    left_out_ = disk;
  }
  demand_service();
}

MaintenanceOptions Overhaul::pick_options() {
  MaintenanceOptions options{.keep_lost = true, .date_is_right = true};
  if (random_.chance(0.7)) options.timers = *Timers::custom(1s, random_.pick({14s, 20s, 40s}));
  if (random_.chance(0.7)) options.hosts = plan_.setup.hosts + random_.below(10);
  if (left_out_) options.without.set(*left_out_);
  return options;
}

void Overhaul::take_leases(HostNumber host) {
  for (const std::string& lease : plan_.leases) {
    if (!is_election(lease)) story_.ask(host, lease, 1min);
  }
}

// A host that is cut off writes on until it is reset.
void Overhaul::take_hosts_down() {
  world_.run_for(random_.up_to(2s));
  for (const HostNumber host : world_.hosts_up()) {
    if (random_.chance(0.5)) {
      story_.kill_host(host);
    } else if (random_.chance(0.5)) {
      world_.boot(host)->stop();
    } else {
      story_.freeze(host, Part::kDaemon, 2 * plan_.setup.timers.fence);
    }
  }
}

void Overhaul::disturb_a_run() {
  const HostNumber tool = any_host();
  story_.kill_host(tool);
  Maintainer& run = runs_.emplace_back(world_, tool, pick_options());
  const bool freezes = spare_disk_ && random_.chance(0.4);
  spare_disk_ &= !freezes;
  const Duration frozen = random_.between(1s, 5min);
  const auto struck = std::make_shared<bool>(false);
  const auto strike = [&run, struck, freezes, frozen](DiskNumber) {
    if (std::exchange(*struck, true)) return;
    freezes ? run.process().freeze(frozen) : run.kill();
  };
  story_.when(tool, random_.pick({Moment::kWriteSent, Moment::kWriteLanded}), strike,
              random_.between(1, kWritesInARun * plan_.setup.disks));

  const auto ended = [&] { return *struck || run.result(); };
  const HostNumber joiner = any_host();
  world_.run_until(ended, random_.any_scale(1s, 2 * plan_.setup.timers.fence));
  if (joiner != tool && !story_.up(joiner)) {
    world_.start(joiner);
    take_leases(joiner);
  }
  world_.run_until(ended, kPatience);
  if (std::exchange(*struck, true)) world_.context().reach("sim: maintenance is interrupted");
  world_.run_for(random_.any_scale(1ms, 10s));
}

// Hosts that are in the way are killed. A run that wakes may take over, or put a live host back.
bool Overhaul::finish() {
  for (int tries = 0; tries < 4 && !world_.halted(); ++tries) {
    Maintainer& run = runs_.emplace_back(world_, any_host(), pick_options());
    if (run.await(kPatience)) {
      cluster_ = (*run.result())->cluster;
      return true;
    }
    for (const HostNumber host : world_.hosts_up()) story_.kill_host(host);
  }
  if (!world_.halted()) world_.context().fail("no progress: maintenance never ends well");
  return false;
}

// A frozen run may wake as the hosts start, and close the disks. The daemons that have not joined
// then exit, for the service manager to start them again. It succeeds only if none had joined.
bool Overhaul::start_hosts() {
  const auto frozen = std::ranges::find_if(
      runs_, [](const Maintainer& run) { return run.alive() && !run.result(); });
  if (story_.start_all(kPatience)) return true;
  if (frozen == runs_.end() || !frozen->result()) return false;
  if (frozen->succeeded()) cluster_ = (*frozen->result())->cluster;
  for (const HostNumber host : world_.hosts_up()) {
    if (world_.boot(host)->daemon().fatal_error().starts_with("maintenance began"))
      story_.kill_host(host);
  }
  return story_.start_all(kPatience);
}

void Overhaul::demand_service() {
  for (const HostNumber host : world_.hosts_up()) {
    if (!world_.boot(host)->member()) story_.kill_host(host);
  }
  if (!start_hosts()) return world_.context().fail("no progress after maintenance");
  // A run that wakes can put an old header on one disk, which then needs a repair too.
  for (const DiskNumber disk : world_.all_disks()) {
    const Buffer headers =
        world_.array(disk).storage().read(Layout::kHeaders.first, Layout::kHeaders.count);
    if (disk == left_out_ || decode_headers(*headers).cluster != cluster_) bring_back(disk);
  }
  for (const HostNumber host : world_.hosts_up()) {
    if (world_.boot(host)->daemon().node().vitals().cluster != cluster_)
      return world_.context().fail("host {} takes ID and timers from before maintenance", host);
    world_.boot(host)->clients().cancel_all();
    world_.boot(host)->clients().release_all();
  }
  for (const std::string& lease : plan_.leases) {
    const Ask ask{.lease = lease, .wait = kPatience, .hold = 2s, .election = is_election(lease)};
    const Story::Call& call = story_.ask(any_host(), ask);
    story_.await(call);
    if (!call.granted() && !world_.halted())
      return world_.context().fail("no progress: {} cannot be had after maintenance", lease);
  }
  // A run that is frozen wakes.
  world_.run_until([this] { return std::ranges::none_of(runs_, &Maintainer::alive); }, kPatience,
                   1s);
  world_.run_for(cluster_.timers.fence);
}

void Overhaul::bring_back(DiskNumber disk) {
  // Requests for its images must wait meanwhile.
  take_leases(any_host());
  world_.run_until(std::max(world_.now(), story_.calm_at()) + 5s);
  world_.boot(any_host())->clients().repair_disk_of_same_array(disk, [](Result<>) {});
}

}  // namespace tenure::sim
