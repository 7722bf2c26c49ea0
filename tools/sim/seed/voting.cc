#include "sim/seed/voting.h"

namespace tenure::sim {
namespace {

constexpr Duration kLookEvery = 50ms;

}  // namespace

Voting::Voting(World& world, Story& story, ContentFaults& contents)
    : world_(world), story_(story), contents_(contents) {
  plan_later();
  keep_watching();
}

void Voting::stop() { stopped_ = true; }

void Voting::plan_later() {
  const Duration rest = random_.any_scale(1s, 2 * fence() + 20 * world_.setup().timers.renew);
  world_.context().timeline.after(rest, [this] {
    if (stopped_) return;
    if (!world_.members().empty() && world_.now() >= calm_until_) give_a_command();
    plan_later();
  });
}

void Voting::give_a_command() {
  Boot& boot = *world_.boot(random_.pick(world_.members()));
  const Duration renew = world_.setup().timers.renew;
  if (newest_.not_voting().any() && random_.chance(0.4))
    return boot.clients().add_disk(places_in(newest_.not_voting()).front(), [](auto) {});
  if (newest_.not_voting().any() && random_.chance(0.6)) {
    // What a vote is for.
    const DiskNumber other = (disk_ + 1) % world_.setup().disks;
    if (contents_.idle()) story_.crash_disk(other, 1ms, random_.any_scale(1ms, renew));
    return;
  }
  disk_ = random_.below(world_.setup().disks);
  // Only one of a host's first addresses is ever lost, so that it can always follow the others.
  if (world_.setup().hostility.moves_disks && random_.chance(0.8))
    return contents_.move_disk(disk_, disk_ == 0 && random_.chance(0.5));
  for (const DiskNumber disk : contents_.idle() ? world_.all_disks() : Disks())
    backups_.insert_or_assign(disk, world_.array(disk).storage());
  if (contents_.idle() && random_.chance(0.25)) return ambush_the_dead();
  if (contents_.idle() && random_.chance(0.6)) {
    const Duration away = random_.between(5 * renew, 4 * fence() + 40 * renew);
    random_.chance(0.7) ? story_.crash_disk(disk_, 1ms, away) : story_.stall({disk_}, away);
  }
  boot.clients().remove_disk(disk_, random_.chance(0.2), [](auto) {});
}

// A host writes without one disk, and dies. Another disk is voted out, and then a third forgets.
void Voting::ambush_the_dead() {
  const uint32_t disks = world_.setup().disks;
  const DiskNumber leaving = disk_;
  const HostNumber victim = random_.pick(world_.members());
  const Duration renew = world_.setup().timers.renew;
  const Duration life = random_.between(3s, 10s);
  const Duration vote = life + fence() + kDrain + 2 * renew;
  const Duration loss = vote + 15 * renew;
  calm_until_ = world_.now() + loss + 2 * fence();
  const auto later = [this](Duration delay, Step action) {
    world_.context().timeline.after(delay, [this, action = std::move(action)] {
      if (!stopped_) action();
    });
  };
  story_.cut({victim}, {(leaving + 1) % disks}, Cut::kLoseRequests, life);
  later(life - 1ms, [=, this] { story_.kill_host(victim); });
  later(vote, [=, this] {
    if (!contents_.idle() || world_.members().empty()) return;
    story_.crash_disk(leaving, 1ms, calm_until_ - world_.now());
    world_.boot(random_.pick(world_.members()))->clients().remove_disk(leaving, false, [](auto) {});
  });
  later(loss, [=, this] {
    if (newest_.out[leaving]) world_.context().reach("sim: a disk forgets while another is out");
    restore_a_voter((leaving + 2) % disks);
  });
}

// The host that is first seen with a step has most likely posted it.
void Voting::keep_watching() {
  for (const HostNumber host : world_.hosts_up()) {
    const tenure::Step step = world_.boot(host)->step();
    for (const DiskNumber disk : places_in(step.moving.any() ? DiskSet() : step.not_voting()))
      story_.note_no_vote(disk, 2 * kLookEvery);
    if (!step.follows(newest_)) continue;
    const DiskSet moved = step.not_voting() | newest_.not_voting();
    newest_ = step;
    if (!stopped_ && world_.now() >= calm_until_ && random_.chance(interrupting_))
      interrupt(host, moved.any() ? places_in(moved).front() : disk_);
  }
  world_.context().timeline.after(kLookEvery, [this] { keep_watching(); });
}

void Voting::interrupt(HostNumber leader, DiskNumber disk) {
  const Duration round = 4 * world_.setup().timers.renew;
  world_.context().timeline.after(random_.chance(0.3) ? 0s : random_.up_to(round), [=, this] {
    if (!stopped_) strike(leader, disk);
  });
}

void Voting::strike(HostNumber leader, DiskNumber disk) {
  const uint32_t disks = world_.setup().disks;
  const DiskNumber voter = (disk + random_.between(1, disks - 1)) % disks;
  const HostNumber member = random_.below(world_.setup().hosts);
  world_.context().reach("sim: a step is interrupted");
  switch (random_.below(10)) {
    case 0:
      return story_.kill_host(leader);
    case 1:
      // Its next step may be on one disk, or land long after.
      story_.delay_write(leader, world_.all_disks(), length());
      return story_.cut({leader}, {voter}, Cut::kLoseRequests, 2 * fence());
    case 2:
      return story_.kill_daemon(random_.pick({leader, member}), random_.any_scale(1ms, 2s));
    case 3:
      if (Boot* boot = world_.boot(leader)) boot->stop();
      return;
    case 4:
      return story_.freeze(random_.pick({leader, member}), Part::kDaemon, length());
    case 5:
      return story_.cut({member}, {voter}, random_.pick({Cut::kErrors, Cut::kLoseRequests}),
                        length());
    case 6:
      return lose_power();
    case 7:
      return wake_a_sleeper(voter);
    default:
      return restore_a_voter(voter);
  }
}

void Voting::lose_power() {
  for (const HostNumber host : contents_.catching_up() ? Hosts() : world_.hosts_up())
    story_.kill_host(host);
}

void Voting::restore_a_voter(DiskNumber voter) {
  const auto backup = backups_.find(voter);
  const DiskSet kept = world_.setup().kept;
  if (backup == backups_.end() || (kept.any() && !kept[voter]) ||
      backup->second.label() != world_.array(voter).storage().label() || !world_.array(voter).up())
    return;
  contents_.restore(voter, backup->second,
                    [this](HostNumber) { return random_.any_scale(1ms, 1s); });
}

// A host starts, and reaches only a majority of the first step: the disk that has left, and perhaps
// an old copy of another.
void Voting::wake_a_sleeper(DiskNumber voter) {
  const HostNumber sleeper = random_.below(world_.setup().hosts);
  story_.kill_host(sleeper);
  story_.cut({sleeper}, {voter}, Cut::kLoseRequests, random_.between(fence(), 4 * fence()));
  if (random_.chance(0.5)) restore_a_voter(random_.below(world_.setup().disks));
}

std::string disk_without_a_vote(World& world) {
  if (world.members().empty()) return "no host has joined";
  for (const HostNumber host : world.members()) {
    const tenure::Step step = world.boot(host)->step();
    if (step.not_voting().none()) continue;
    const DiskNumber disk = places_in(step.not_voting()).front();
    Clients& clients = world.boot(host)->clients();
    if (step.kept_out.any()) clients.add_disk(disk, [](auto) {});
    return fmt::format("disk {} has no vote on host {}", disk, host);
  }
  return "";
}

}  // namespace tenure::sim
