#include "sim/seed/resizing.h"

namespace tenure::sim {
namespace {

constexpr Duration kLookEvery = 50ms;

Label label_of(Storage& disk) {
  return decode_headers(*disk.read(Layout::kHeaders.first, Layout::kHeaders.count));
}

}  // namespace

Resizing::Resizing(World& world, Story& story, ContentFaults& contents)
    : world_(world), story_(story), contents_(contents) {
  plan_later();
  keep_watching();
}

void Resizing::run_and_stop() {
  world_.run_for(4 * fence() + 120 * world_.setup().timers.renew);
  stopped_ = true;
}

void Resizing::later(Duration delay, Step action) {
  world_.context().timeline.after(delay, [this, action = std::move(action)] {
    if (!stopped_) action();
  });
}

void Resizing::plan_later() {
  later(random_.any_scale(1s, fence() + 20 * world_.setup().timers.renew), [this] {
    if (!world_.members().empty() && newest_.moving.none()) give_a_command();
    plan_later();
  });
}

void Resizing::give_a_command() {
  const Setup& setup = world_.setup();
  const bool grows = newest_.all(setup.formatted()) == setup.kept;
  if (!grows && setup.kept.count() == 1) return;
  for (const DiskNumber disk : contents_.idle() ? world_.all_disks() : Disks())
    backups_.insert_or_assign(disk, world_.array(disk).storage());
  if (random_.chance(0.3)) starve_a_victim();
  Clients& clients = world_.boot(random_.pick(world_.members()))->clients();
  grows ? clients.add_disks(moving(), [](auto) {})
        : clients.remove_disks(moving(), random_.chance(0.9), [](auto) {});
}

// A host writes to a bare majority, and dies.
void Resizing::starve_a_victim() {
  const HostNumber victim = random_.below(world_.setup().hosts);
  const Duration life = random_.between(2s, 10s);
  const bool is_large = newest_.all(world_.setup().formatted()).count() == kMaxDisks;
  const Disks kept = places_in(world_.setup().kept);
  Disks lacked{random_.pick(kept)};
  if (is_large) lacked.push_back(kept[kept[0] == lacked[0] ? 1 : 0]);
  if (kept.size() > 1) story_.cut({victim}, lacked, Cut::kLoseRequests, life);
  later(life - 1ms, [=, this] { story_.kill_host(victim); });
}

// The host that is first seen with a step has most likely posted it.
void Resizing::keep_watching() {
  for (const HostNumber host : world_.hosts_up()) {
    const tenure::Step step = world_.boot(host)->step();
    if (!step.follows(newest_)) continue;
    const bool ends_a_change = newest_.is_joint() && step.moving.none();
    newest_ = step;
    const Duration round = 4 * world_.setup().timers.renew;
    if (ends_a_change && random_.chance(0.5))
      later(random_.up_to(2 * round), [this] { leave_a_bare_majority(); });
    if (random_.chance(interrupting_))
      later(random_.chance(0.3) ? 0s : random_.up_to(round), [=, this] { strike(host); });
  }
  later(kLookEvery, [this] { keep_watching(); });
}

void Resizing::strike(HostNumber leader) {
  const HostNumber member = random_.below(world_.setup().hosts);
  world_.context().reach("sim: a change of places is interrupted");
  switch (random_.below(11)) {
    case 0:
      return story_.kill_host(leader);
    case 1:
      // Its next step may be on one disk, or land long after.
      story_.delay_write(leader, world_.all_disks(), length());
      return story_.cut({leader}, {any_disk()}, Cut::kLoseRequests, 2 * fence());
    case 2:
      return story_.kill_daemon(random_.pick({leader, member}), random_.any_scale(1ms, 2s));
    case 3:
      if (Boot* boot = world_.boot(leader)) boot->stop();
      return;
    case 4:
      return story_.freeze(random_.pick({leader, member}), Part::kDaemon, length());
    case 5:
      return story_.cut({member}, {any_disk()}, random_.pick({Cut::kErrors, Cut::kLoseRequests}),
                        2 * length());
    case 6:
      for (const HostNumber host : contents_.catching_up() ? Hosts() : world_.hosts_up())
        story_.kill_host(host);
      return;
    case 7:
      return wake_a_sleeper();
    case 8:
      if (contents_.idle()) story_.crash_disk(any_disk(), 1ms, length());
      return;
    default:
      return restore(any_disk());
  }
}

// To before the change, unless the disk would then be another, which calls for a repair.
void Resizing::restore(DiskNumber disk) {
  const auto backup = backups_.find(disk);
  Storage& now = world_.array(disk).storage();
  if (backup == backups_.end() || backup->second.label() != now.label() || !world_.array(disk).up())
    return;
  const Label old = label_of(backup->second);
  if (old.kind != Label::Kind::kTenure || old.copy != label_of(now).copy ||
      !newest_.all(world_.setup().formatted())[disk])
    return;
  world_.context().reach("sim: a disk forgets a change of places");
  contents_.restore(disk, backup->second,
                    [this](HostNumber) { return random_.any_scale(1ms, 1s); });
}

// A host starts, and reaches only a majority of the other side, of which one may be an old copy.
void Resizing::wake_a_sleeper() {
  const HostNumber sleeper = random_.below(world_.setup().hosts);
  Disks hidden = places_in(world_.setup().kept);
  const DiskNumber seen = random_.pick(hidden);
  std::erase(hidden, seen);
  if (random_.chance(0.5)) {
    hidden.resize(hidden.size() / 2);
    for (const DiskNumber disk : places_in(moving())) hidden.push_back(disk);
  }
  story_.kill_host(sleeper);
  if (!hidden.empty())
    story_.cut({sleeper}, hidden, Cut::kLoseRequests, random_.between(fence(), 4 * fence()));
  if (random_.chance(0.5)) restore(seen);
}

// Each host then goes by disks that may have only what was carried there.
void Resizing::leave_a_bare_majority() {
  const DiskSet places = newest_.all(world_.setup().formatted());
  Disks hidden = places_in(world_.setup().kept);
  while (hidden.size() > places.count() / 2) std::erase(hidden, random_.pick(hidden));
  const Hosts hosts = random_.some(random_.between(1, world_.setup().hosts), world_.setup().hosts);
  if (!hidden.empty()) story_.cut(hosts, hidden, Cut::kErrors, length());
}

std::string array_without_a_place(World& world) {
  const Setup& setup = world.setup();
  const DiskSet missing = first_places(setup.disks) & ~setup.kept;
  for (const HostNumber host : world.members()) {
    Daemon& daemon = world.boot(host)->daemon();
    for (const auto& disk :
         daemon.process().alive() ? daemon.node().vitals().disks : std::vector<Vitals::Disk>()) {
      if (!disk.status.progress.empty())
        return fmt::format("host {} is {}", host, disk.status.progress);
    }
    if (world.boot(host)->step().all(setup.formatted()).count() == setup.disks) continue;
    world.boot(host)->clients().add_disks(missing, [&world](const Result<>& done) {
      if (!done) world.context().trace("the disks were not added: {}", done.error());
    });
    return fmt::format("host {} lacks two places", host);
  }
  return "";
}

}  // namespace tenure::sim
