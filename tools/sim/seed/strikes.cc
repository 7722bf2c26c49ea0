#include "sim/seed/strikes.h"

#include <algorithm>

#include "sim/world/endurance.h"

namespace tenure::sim {

std::vector<Strikes::Kind> Strikes::kinds(bool forgetting) {
  std::vector<Kind> kinds{
      {"crash", &Strikes::crash},
      {"power loss", &Strikes::power_loss},
      {"leave", &Strikes::leave},
      {"freeze", &Strikes::freeze},
      {"nap", &Strikes::nap},
      {"oversleep", &Strikes::oversleep},
      {"kill daemon", &Strikes::kill_daemon},
      {"restart", &Strikes::restart},
      {"restart with writes queued", &Strikes::restart_with_writes_queued},
      {"kill feeder", &Strikes::kill_feeder},
      {"squeeze feeder", &Strikes::squeeze_feeder},
      {"cut", &Strikes::cut},
      {"near miss", &Strikes::near_miss},
      {"split", &Strikes::split},
      {"late write", &Strikes::late_write},
      {"die with writes queued", &Strikes::die_with_writes_queued},
      {"stall", &Strikes::stall},
      {"slow", &Strikes::slow},
      {"narrow", &Strikes::narrow},
      {"crowd", &Strikes::crowd},
      {"straggle", &Strikes::straggle},
      {"blip", &Strikes::blip},
      {"crash disk", &Strikes::crash_disk},
      {"wrong disk", &Strikes::wrong_disk},
      {"wrong path", &Strikes::wrong_path},
  };
  if (!forgetting) return kinds;
  kinds.insert(kinds.end(), {{"old disk", &Strikes::old_disk},
                             {"forget a grant", &Strikes::forget_a_grant},
                             {"empty disk", &Strikes::empty_disk},
                             {"replace disk", &Strikes::replace_disk},
                             {"corrupt sector", &Strikes::corrupt_sector}});
  return kinds;
}

// Lengths cluster around those at which the protocol changes its mind.
Duration Strikes::length() {
  const Timers& timers = world_.setup().timers;
  switch (random_.below(6)) {
    case 0:
      return random_.any_scale(1ms, 100ms);
    case 1:
      return random_.any_scale(100ms, 2s);
    case 2:
      return random_.between(kDrain - 500ms, 2 * kDrain + 500ms);
    case 3:
      return random_.between(1ms, timers.expiry);
    case 4:
      return random_.between(timers.expiry - timers.renew - 1s, timers.fence + kDrain + 1s);
    default:
      return random_.between(timers.fence, 2 * timers.fence);
  }
}

std::optional<Duration> Strikes::length_or_never() {
  return random_.chance(0.7) ? std::optional(length()) : std::nullopt;
}

// That disk, all the others, all, or any.
Disks Strikes::disks_around(DiskNumber disk) {
  Disks disks = world_.all_disks();
  const uint32_t choice = random_.below(5);
  if (choice < 2 || disks.size() == 1) return {disk};
  if (choice == 2) std::erase(disks, disk);
  if (choice == 3) disks = random_.some(random_.between(1, disks.size()), disks.size());
  return disks;
}

// That host, or any but not all.
Hosts Strikes::hosts_around(HostNumber host) {
  const uint32_t hosts = world_.setup().hosts;
  return random_.chance(0.5) ? Hosts{host} : random_.some(random_.between(1, hosts - 1), hosts);
}

Cut Strikes::any_cut() {
  return random_.pick({Cut::kHoldRequests, Cut::kHoldRequests, Cut::kLoseRequests,
                       Cut::kHoldReplies, Cut::kLoseReplies, Cut::kErrors, Cut::kErrorsThatLand});
}

// Arrays serve reads from a cache while their writes are in trouble.
Traffic Strikes::any_traffic() { return random_.chance(0.3) ? Traffic::kWrites : Traffic::kAll; }

void Strikes::later(Duration delay, Step step) {
  world_.context().timeline.after(delay, [this, step = std::move(step)] {
    if (!stopped_) step();
  });
}

void Strikes::crash(Target target) { faults_.kill_host(target.host); }

void Strikes::power_loss(Target /*target*/) {
  if (contents_.catching_up()) return;
  const double share = random_.pick({0.7, 1.0});
  for (const HostNumber host : world_.hosts_up()) {
    if (random_.chance(share)) faults_.kill_host(host);
  }
  if (!random_.chance(0.3)) return;
  for (const DiskNumber disk : world_.all_disks()) faults_.crash_disk(disk, 1s, length());
}

void Strikes::leave(Target target) {
  later({}, [this, target] {
    if (Boot* boot = world_.boot(target.host)) boot->stop();
  });
}

void Strikes::freeze(Target target) {
  const Part part = random_.pick({Part::kWholeHost, Part::kDaemon, Part::kFeeder, Part::kClients});
  faults_.freeze(target.host, part, length());
}

// The feeder goes on, so the daemon wakes with stale beliefs, and may act on them.
void Strikes::nap(Target target) { faults_.freeze(target.host, Part::kDaemon, length()); }

// The daemon wakes just after its expiry, and finds answers that came in good time.
void Strikes::oversleep(Target target) {
  const Moment moment = random_.pick({Moment::kWriteLanded, Moment::kReadServed});
  world_.context().traps.set(target.host, moment, random_.between(1, 3), [=, this](auto) {
    const Timers& timers = world_.setup().timers;
    const Instant deadline = world_.boots(target.host).back().fence().deadline();
    if (deadline == kForever) return;
    const Instant wake = deadline - timers.fence + timers.expiry + random_.between(20ms, 200ms);
    if (wake > world_.now()) faults_.freeze(target.host, Part::kDaemon, wake - world_.now());
  });
}

void Strikes::kill_daemon(Target target) { faults_.kill_daemon(target.host, length_or_never()); }

// Soon enough to keep its leases. It may well be killed again as it resumes.
void Strikes::restart(Target target) {
  faults_.kill_daemon(target.host, random_.any_scale(1ms, 2s));
  if (!random_.chance(0.6)) return;
  const Moment moment = random_.pick({Moment::kClockRead, Moment::kWriteSent, Moment::kWriteLanded,
                                      Moment::kExtend, Moment::kGrant, Moment::kRelease});
  later({}, [=, this] {
    world_.context().traps.set(target.host, moment, random_.between(1, 6), [=, this](auto) {
      if (!stopped_) restart(target);
    });
  });
}

void Strikes::restart_with_writes_queued(Target target) {
  late_write(target);
  world_.context().traps.set(target.host, Moment::kWriteSent, random_.between(1, 4),
                             [=, this](auto) { later(1ms, [=, this] { restart(target); }); });
}

void Strikes::kill_feeder(Target target) {
  faults_.kill_feeder(target.host, length_or_never());
  if (random_.chance(0.4)) kill_daemon(target);
}

// The worst case of the feeding rule: late feeds, and then a late death.
void Strikes::squeeze_feeder(Target target) {
  Boot* boot = world_.boot(target.host);
  if (boot == nullptr) return;
  const Timers& timers = world_.setup().timers;
  const Instant deadline = boot->fence().deadline();
  if (deadline == kForever) return;
  faults_.cut({target.host}, world_.all_disks(), any_cut(), timers.fence);
  const Duration early = random_.between(timers.watchdog_least, 3 * timers.watchdog_most + 1s);
  later(deadline - early - world_.now(),
        [this, target] { freeze_feeder_to_the_brink(target.host, random_.between(2, 3)); });
}

void Strikes::freeze_feeder_to_the_brink(HostNumber host, uint32_t times) {
  world_.context().traps.set(host, Moment::kFeederStep, random_.between(1, 3), [=, this](auto) {
    const Instant fires_at = world_.boots(host).back().fence().fires_at();
    if (fires_at == kForever) return;
    const Duration brink = std::max<Duration>(fires_at - world_.now() - 1ms, 2us);
    faults_.freeze(host, Part::kFeeder, brink);
    if (times > 1) return freeze_feeder_to_the_brink(host, times - 1);
    later(brink - 1us, [=, this] { faults_.kill_feeder(host, length_or_never()); });
  });
}

void Strikes::cut(Target target) {
  faults_.cut({target.host}, disks_around(target.disk), any_cut(), length(), any_traffic());
}

// The host renews at the last moment, and the others' reads from just before then are held up until
// after the deadline that it would have missed.
void Strikes::near_miss(Target target) {
  Boot* boot = world_.boot(target.host);
  if (boot == nullptr || boot->fence().deadline() == kForever) return;
  const Timers& timers = world_.setup().timers;
  const Duration left = boot->fence().deadline() - world_.now();
  const Duration silence = left - 3 * timers.watchdog_least;
  if (silence <= 0s) return;
  faults_.cut({target.host}, world_.all_disks(), Cut::kHoldRequests, silence);
  const Duration pause = left - silence + random_.between(1s, 2s);
  for (const HostNumber host : world_.all_hosts()) {
    if (host == target.host) continue;
    later(silence - random_.up_to(std::min<Duration>(silence, 1s)), [=, this] {
      world_.context().traps.set(host, Moment::kReadServed, random_.between(1, 6),
                                 [=, this](auto) { faults_.freeze(host, Part::kDaemon, pause); });
    });
  }
}

// Each host keeps a bare majority of its own.
void Strikes::split(Target /*target*/) {
  const Setup& setup = world_.setup();
  const Duration span = random_.between(setup.timers.fence / 2, 2 * setup.timers.fence);
  for (const HostNumber host : world_.all_hosts()) {
    faults_.cut({host}, random_.some(setup.minority(), setup.disks), any_cut(), span);
  }
}

void Strikes::late_write(Target target) {
  faults_.delay_write(target.host, disks_around(target.disk), length());
}

// A stalled disk wakes after the lease or the host ID may have moved.
void Strikes::die_with_writes_queued(Target target) {
  Boot* boot = world_.boot(target.host);
  if (boot == nullptr || contents_.catching_up()) return;
  const Timers& timers = world_.setup().timers;
  const auto& holdings = boot->clients().holdings();
  const std::string lease = holdings.empty() ? "" : holdings.begin()->first;
  const DiskNumber disk = lease.empty() ? target.disk : world_.context().image_disk(lease);
  faults_.stall({disk}, random_.between(timers.fence, 2 * timers.fence + 2 * kDrain),
                any_traffic());
  later(random_.up_to(timers.fence / 5), [=, this] {
    if (lease.empty() || random_.chance(0.7)) return faults_.kill_host(target.host);
    boot->clients().crash_holder(lease);
  });
}

void Strikes::stall(Target target) {
  if (!contents_.catching_up()) faults_.stall(disks_around(target.disk), length(), any_traffic());
}

void Strikes::slow(Target target) {
  Speed speed = world_.setup().speed;
  speed.latency = random_.any_scale(10ms, 2s);
  speed.jitter = random_.up_to(random_.pick({1, 1, 8}) * speed.latency);
  speed.traffic = any_traffic();
  if (random_.chance(0.3)) speed.iops = random_.between(20, 200);
  faults_.slow(disks_around(target.disk), speed, length());
}

// From well below what hosts must endure to well above it.
void Strikes::narrow(Target target) {
  const Endurance limit(world_.setup());
  Speed speed = world_.setup().speed;
  if (random_.chance(0.5)) speed.latency = random_.any_scale(1ms, limit.latency);
  speed.iops = limit.iops * random_.pick({0.2, 1.0, 1.0, 4.0});
  speed.mib_s = limit.mib_s * random_.pick({0.2, 1.0, 1.0, 30.0});
  const Duration fence = world_.setup().timers.fence;
  faults_.slow(disks_around(target.disk), speed, random_.between(fence / 2, 3 * fence));
}

// Other tenants keep the queue long, so writes that are abandoned meanwhile are still in it.
void Strikes::crowd(Target target) {
  Speed speed = world_.setup().speed;
  speed.iops = random_.between(100, 400);
  speed.crowd = *speed.iops * to_seconds(random_.any_scale(20ms, 1s));
  const Duration fence = world_.setup().timers.fence;
  faults_.slow(disks_around(target.disk), speed, random_.between(fence / 2, 3 * fence));
}

// Most requests are quick, so they overtake the rest.
void Strikes::straggle(Target /*target*/) {
  const Duration fence = world_.setup().timers.fence;
  Speed speed = world_.setup().speed;
  speed.straggling = random_.pick({0.02, 0.1, 0.3});
  speed.straggle = random_.pick<Duration>({30ms, 300ms, 3s, fence});
  speed.tearing = 0.3;
  faults_.slow(world_.all_disks(), speed, random_.between(fence / 2, 2 * fence));
}

void Strikes::blip(Target target) {
  faults_.blip(random_.chance(0.5) ? Hosts{target.host} : world_.all_hosts(),
               disks_around(target.disk));
}

void Strikes::crash_disk(Target target) {
  if (contents_.catching_up()) return;
  for (const DiskNumber disk : disks_around(target.disk)) {
    faults_.crash_disk(disk, random_.any_scale(1ms, 5s), length());
  }
}

void Strikes::wrong_disk(Target target) {
  later({}, [=, this] { contents_.wrong_disk(target.disk, length()); });
}

void Strikes::wrong_path(Target target) {
  later({}, [=, this] { contents_.wrong_path(hosts_around(target.host), target.disk, length()); });
}

void Strikes::old_disk(Target target) {
  later({}, [=, this] { contents_.old_disk(target.disk, length()); });
}

// The host writes to a bare majority, one of which forgets. Others then miss the rest of it.
void Strikes::forget_a_grant(Target target) {
  const Setup& setup = world_.setup();
  if (setup.disks == 1 || !contents_.idle()) return;
  const Disks order = random_.some(setup.disks, setup.disks);
  const auto middle = order.begin() + setup.minority();
  const Duration age = random_.between(100ms, setup.timers.fence / 2);
  faults_.cut({target.host}, {order.begin(), middle}, Cut::kLoseRequests, age + length());
  later({}, [=, this, forgetful = *middle] { contents_.old_disk(forgetful, age); });
  later(age, [=, this, witnesses = Disks(middle + 1, order.end())] {
    Hosts rivals = random_.some(random_.between(1, setup.hosts - 1), setup.hosts);
    std::erase(rivals, target.host);
    faults_.cut(rivals, witnesses, any_cut(), length());
  });
}

void Strikes::empty_disk(Target target) {
  later({}, [=, this] { contents_.empty_disk(target.disk); });
}

// A split may leave the two sides majorities that meet only in that place.
void Strikes::replace_disk(Target target) {
  later({}, [=, this] {
    const Duration fence = world_.setup().timers.fence;
    contents_.replace_disk(target.disk, hosts_around(target.host), random_.between(1s, 4 * fence));
    if (random_.chance(0.5)) later(random_.up_to(fence), [=, this] { split(target); });
  });
}

void Strikes::corrupt_sector(Target target) {
  later({}, [=, this] { contents_.corrupt_sector(target.disk); });
}

}  // namespace tenure::sim
