#include "sim/seed/drills.h"

#include <algorithm>

#include "protocol/time_to_ripen.h"
#include "sim/seed/ambush.h"
#include "sim/seed/sickness.h"
#include "sim/world/audit.h"

namespace tenure::sim {

void Drills::run() {
  const Timers& timers = plan_.setup.timers;
  const auto all_joined = [&] { return world_.members().size() == plan_.setup.hosts; };
  if (!world_.run_until(all_joined, 10 * timers.fence)) return;
  // The audit excuses a host that has only just joined.
  story_.wait(timers.fence + timers.renew + kDrain);
  if (world_.halted() || !all_joined()) return;

  if (plan_.sickly) return Sickness(world_, story_).run();
  std::vector drills{&Drills::stall_every_array,
                     &Drills::hang_a_host,
                     &Drills::blip_every_path,
                     &Drills::lose_a_minority,
                     &Drills::fail_over,
                     &Drills::fail_over,
                     &Drills::fail_over_past_a_lost_array};
  if (plan_.forgetting && plan_.setup.disks > 1) {
    drills = {random_.chance(0.15) ? &Drills::roll_back_unseen : &Drills::ambush};
  }
  (this->*random_.pick(drills))();
}

// Picks a host, and waits until just before its renewal, just after, or any time.
HostNumber Drills::at_some_phase() {
  const HostNumber host = random_.below(plan_.setup.hosts);
  const Duration renew = plan_.setup.timers.renew;
  story_.wait_for_renewal(host);
  story_.wait(random_.pick<Duration>({0s, renew - random_.up_to(10ms), random_.up_to(renew)}));
  return host;
}

void Drills::stall_every_array() {
  at_some_phase();
  story_.stall(world_.all_disks(), stall_ridden_out(plan_.setup.timers));
}

void Drills::hang_a_host() {
  story_.freeze(at_some_phase(), Part::kWholeHost, hang_ridden_out(plan_.setup.timers));
}

void Drills::blip_every_path() {
  at_some_phase();
  story_.blip(world_.all_hosts(), world_.all_disks());
}

// Ends the load, and frees every lease.
void Drills::quieten() {
  load_.stop();
  story_.wait(100ms);
  for (const HostNumber host : world_.hosts_up()) {
    world_.boot(host)->clients().cancel_all();
    world_.boot(host)->clients().release_all();
  }
  story_.wait(kDrain + 1s);
}

Ask Drills::ask_for(const std::string& lease, Duration wait) const {
  return {.lease = lease, .wait = wait, .write_every = 500ms};
}

bool Drills::take(HostNumber host, const std::string& lease, Duration wait) {
  const AcquireResult result = story_.await(story_.ask(host, ask_for(lease, wait)));
  if (result.outcome == AcquireResult::Outcome::kGranted) return true;
  if (!world_.halted()) {
    world_.context().fail("host {} cannot get the free lease {}: {}", host, lease, result.reason);
  }
  return false;
}

void Drills::lose_a_minority() {
  const Setup& setup = plan_.setup;
  const std::string& lease = plan_.leases[0];
  Disks disks = random_.some(setup.disks, setup.disks);
  std::erase(disks, judge::image_disk(lease, setup.disks));
  disks.resize(setup.minority());
  if (disks.empty()) return;
  quieten();
  story_.stall(disks, 2 * setup.timers.fence);
  for (int turn = 0; turn < 3; ++turn) {
    story_.wait(random_.up_to(setup.timers.fence / 2));
    const HostNumber host = random_.below(setup.hosts);
    // A short wait is taken for 10 s, and with rare renewals a claim needs longer to ripen.
    const Duration ripening = setup.timers.alternates() ? 0s : time_to_ripen(setup.timers);
    if (!take(host, lease, 2s + ripening)) return;
    story_.release(host, lease);
  }
}

void Drills::fail_over() {
  const Timers& timers = plan_.setup.timers;
  const std::string& lease = plan_.leases[0];
  quieten();
  const Hosts hosts = random_.some(random_.between(2, 4), plan_.setup.hosts);
  if (!take(hosts[0], lease)) return;
  std::vector<const Story::Call*> calls;
  for (const HostNumber rival : std::span(hosts).subspan(1)) {
    calls.push_back(&story_.ask(rival, ask_for(lease, 3 * timers.fence)));
  }
  story_.wait_for_renewal(hosts[0]);
  if (random_.chance(0.5)) story_.wait(random_.up_to(timers.renew));

  Daemon& holder = world_.boots(hosts[0]).back().daemon();
  story_.kill_host(hosts[0]);
  story_.wait(kDrain + 1s);
  // A renewal that was on its way counts from when it lands.
  const Duration worst = timers.fence + kDrain + 1s;
  world_.run_until(holder.last_landing() + worst);
  if (std::ranges::none_of(calls, &Story::Call::granted) && !world_.halted()) {
    world_.context().fail("{} has not failed over, {} s after host {}'s last write", lease,
                          to_seconds(worst), hosts[0]);
  }
}

// Only the holder has said which disk has the image.
void Drills::fail_over_past_a_lost_array() {
  const Setup& setup = plan_.setup;
  const std::string& lease = plan_.leases[0];
  Disks lost = random_.some(setup.disks, setup.disks);
  std::erase(lost, judge::image_disk(lease, setup.disks));
  lost.resize(setup.minority());
  if (lost.empty()) return;
  quieten();
  const Hosts hosts = random_.some(random_.between(2, 3), setup.hosts);
  if (!take(hosts[0], lease)) return;
  story_.stall(lost, 4 * setup.timers.fence);
  story_.wait(1s + random_.up_to(setup.timers.renew));
  story_.kill_host(hosts[0]);

  std::vector<const Story::Call*> calls;
  for (const HostNumber rival : std::span(hosts).subspan(1)) {
    Ask ask = ask_for(lease, 3 * setup.timers.fence);
    ask.names_disk = false;
    calls.push_back(&story_.ask(rival, std::move(ask)));
  }
  // Rare pulses name no disks while their host has one to spare, so it may have renewed unseen.
  const Duration unseen = setup.timers.alternates() ? 2 * kVerdictSlack : setup.timers.expiry;
  story_.wait(setup.timers.fence + unseen + time_to_ripen(setup.timers) + 3s);
  if (std::ranges::none_of(calls, &Story::Call::granted) && !world_.halted())
    world_.context().fail("{} has not failed over, with only other arrays lost", lease);
}

// Multipath hides that a disk has lost a grant. Given time, the cluster must notice all the same.
void Drills::roll_back_unseen() {
  const Setup& setup = plan_.setup;
  const std::string& lease = plan_.leases[0];
  const Disks order = random_.some(setup.disks, setup.disks);
  const auto middle = order.begin() + setup.minority();
  const Hosts hosts = random_.some(2, setup.hosts);
  quieten();

  const Storage copy = world_.array(*middle).storage();
  story_.cut({hosts[0]}, {order.begin(), middle}, Cut::kLoseRequests, 4 * setup.timers.fence);
  story_.await(story_.ask(hosts[0], {.lease = lease, .wait = 2s}));
  if (random_.chance(0.5)) story_.release(hosts[0], lease);
  story_.wait(2 * setup.timers.renew);

  world_.context().reach("sim: a disk is rolled back unseen");
  story_.roll_back_unseen(*middle, copy);
  story_.wait(3 * setup.timers.fence);
  story_.end_doubt(*middle);

  story_.cut({hosts[1]}, {middle + 1, order.end()}, Cut::kLoseRequests, 3s);
  story_.await(story_.ask(hosts[1], {.lease = lease, .wait = 2s}));
}

void Drills::ambush() {
  quieten();
  Ambush(world_, story_, contents_, plan_.leases[0]).run();
}

}  // namespace tenure::sim
