#include "sim/seed/load.h"

#include "protocol/layout/page.h"
#include "sim/world/audit.h"
#include "sim/world/state_audit.h"

namespace tenure::sim {

Load::Load(World& world, const Plan& plan)
    : world_(world),
      random_(world.context().random),
      leases_(plan.leases),
      sharing_(plan.sharing),
      watching_(plan.watching),
      rare_(plan.rare),
      dense_(plan.dense),
      acts_{&Load::acquire, &Load::acquire},
      pace_(random_.any_scale(world.setup().timers.fence / 60, world.setup().timers.fence / 4)),
      longest_hold_(random_.any_scale(20ms, world.setup().timers.fence)),
      waiting_(random_.pick({0.1, 0.5, 0.9})),
      keeping_(random_.pick({0.0, 0.0, 0.05, 0.5})) {
  for (const Act act : {&Load::acquire_and_cancel, &Load::acquire_batch, &Load::acquire_together,
                        &Load::stampede, &Load::stampede, &Load::release,
                        &Load::release_and_reacquire, &Load::crash_holder, &Load::status}) {
    if (random_.chance(0.5)) acts_.push_back(act);
  }
  acts_.insert(acts_.end(), random_.pick({0, 0, 1, 4}), &Load::hand_over);
  if (rare_ && random_.chance(0.5))
    acts_.insert(acts_.end(), {&Load::present_early, &Load::hand_over, &Load::status});
  if (sharing_ > 0) acts_.push_back(&Load::read_in_company);
  if (watching_) acts_.insert(acts_.end(), {&Load::watch, &Load::watch, &Load::publish});
  if (plan.has_cache() && !plan.drills && random_.chance(0.25))
    acts_.push_back(&Load::acquire_many);
}

void Load::start() { act_later(++run_); }

void Load::act_later(uint32_t run) {
  world_.context().timeline.after(random_.up_to(2 * pace_), [this, run] {
    if (run != run_) return;
    if (Boot* boot = world_.boot(random_.below(world_.setup().hosts))) {
      if (dense_) shift_ballast(*boot);
      (this->*random_.pick(acts_))(*boot);
    }
    act_later(run);
  });
}

Ask Load::make_ask(const std::string& lease) {
  constexpr uint64_t kPausingOneIn = 19;
  const Duration fence = world_.setup().timers.fence;
  Ask ask{.lease = lease, .election = is_election(lease), .names_disk = random_.chance(0.85)};
  if (random_.chance(waiting_)) {
    ask.wait = random_.chance(0.5) ? random_.any_scale(1ms, fence) : random_.up_to(2 * fence);
  }
  if (!random_.chance(keeping_)) ask.hold = random_.any_scale(1ms, longest_hold_);
  if (has_image(lease)) ask.write_every = random_.between(fence / 50, fence / 10);
  ask.shared = sharing_ > 0 && !ask.election && random_.chance(sharing_);
  if (watching_ && !ask.shared && random_.chance(0.8)) ask.value = fresh_value(random_);
  if (rare_ && random_.chance(0.3)) ask.more_disks = random_.below(1U << world_.setup().disks);
  if (world_.setup().kept.any()) ask.more_disks &= world_.setup().kept;
  if (world_.setup().seed % kPausingOneIn == 0 && random_.chance(0.5))
    ask.pause = random_.any_scale(1ms, 100ms);
  return ask;
}

std::string Load::any_held(Boot& boot) {
  const auto& holdings = boot.clients().holdings();
  return holdings.empty() ? "" : std::next(holdings.begin(), random_.below(holdings.size()))->first;
}

void Load::acquire(Boot& boot) { boot.clients().acquire(make_ask(random_.pick(leases_))); }

void Load::acquire_and_cancel(Boot& boot) {
  Clients& clients = boot.clients();
  const Clients::Call call = clients.acquire(make_ask(random_.pick(leases_)));
  const Duration ballot = 8 * world_.setup().speed.latency;
  const Duration delay = random_.chance(0.6) ? random_.up_to(ballot)
                                             : random_.any_scale(1ms, world_.setup().timers.fence);
  world_.context().timeline.after(delay, [&clients, call] { clients.cancel(call); });
}

void Load::acquire_batch(Boot& boot) {
  for (const std::string& lease : leases_) boot.clients().acquire(make_ask(lease));
}

// Names in many rows call for a sweep. Too many in one row leave the host unpaged for a while.
void Load::acquire_many(Boot& boot) {
  constexpr size_t kMostInASeed = 300;
  if (extras_taken_ >= kMostInASeed) return;
  const bool fills_a_row = random_.chance(0.25);
  const Duration hold = random_.any_scale(1ms, world_.setup().timers.fence);
  for (size_t left = fills_a_row ? Page::kMostSlots + 1 : 40; left > 0;) {
    const std::string name = fmt::format("extra-{}", random_.next());
    if (fills_a_row && row_of(LeaseKey::of(name)) != 0) continue;
    boot.clients().acquire({.lease = name, .hold = hold});
    ++extras_taken_;
    --left;
  }
  acquire_batch(boot);
}

void Load::acquire_together(Boot& boot) {
  std::vector<Ask> asks;
  for (const uint32_t lease : random_.some(random_.between(2, 4), leases_.size()))
    asks.push_back(make_ask(leases_[lease]));
  Clients& clients = boot.clients();
  const Clients::Call call = clients.acquire_all(std::move(asks));
  if (random_.chance(0.8)) return;
  world_.context().timeline.after(random_.any_scale(100us, world_.setup().timers.fence),
                                  [&clients, call] { clients.cancel(call); });
}

// Several hosts ask for one lease within the time of a ballot.
void Load::stampede(Boot& /*boot*/) {
  const std::string lease = random_.pick(leases_);
  const Duration spread = random_.up_to(8 * world_.setup().speed.latency);
  for (const HostNumber host : random_.some(random_.between(2, 6), world_.setup().hosts)) {
    world_.context().timeline.after(random_.up_to(spread), [this, host, lease] {
      if (Boot* boot = world_.boot(host)) boot->clients().acquire(make_ask(lease));
    });
  }
}

void Load::release(Boot& boot) { boot.clients().release(any_held(boot)); }

void Load::release_and_reacquire(Boot& boot) {
  const std::string lease = any_held(boot);
  if (lease.empty()) return;
  if (random_.chance(0.5)) {
    boot.clients().release(lease);
  } else {
    boot.clients().crash_holder(lease);
  }
  boot.clients().acquire(make_ask(lease));
}

void Load::crash_holder(Boot& boot) { boot.clients().crash_holder(any_held(boot)); }

void Load::status(Boot& boot) {
  const std::vector<std::string> named = random_.chance(0.5) ? leases_ : std::vector<std::string>();
  const auto check = [this, asked = world_.now(), held = held_now(world_, named),
                      states = StateAudit(world_, named)](const ClusterStatus& status) {
    audit_status(world_, asked, status);
    audit_holders(world_, held, status);
    states.check(status);
    for (const LeaseStatus& lease : status.leases) {
      if (lease.value.empty()) continue;
      check_value(world_.context(), lease.lease, lease.holder->generation, lease.value);
    }
  };
  boot.clients().status(named, check, {.only_holders = !named.empty()});
}

// Several clients of one host ask within the time of a ballot.
void Load::read_in_company(Boot& boot) {
  const std::string lease = random_.pick(leases_);
  for (uint32_t left = random_.between(2, 4); left > 0; --left) {
    world_.context().timeline.after(
        random_.up_to(random_.pick({0, 8}) * world_.setup().speed.latency),
        [&clients = boot.clients(), ask = make_ask(lease)] { clients.acquire(ask); });
  }
}

void Load::watch(Boot& boot) {
  const std::string lease = random_.pick(leases_);
  random_.chance(0.85) ? boot.clients().watch(lease) : boot.clients().unwatch(lease);
}

// Ballast is leases that no other host wants. A host takes on hundreds at once, and then mostly
// changes a few, so that its pages and stripes are of many ages.
void Load::shift_ballast(Boot& boot) {
  constexpr size_t kMostInASeed = 4000;
  std::vector<std::string>& ballast = ballast_[&boot];
  const size_t more = ballast.empty() ? random_.pick({140, 600, 1000}) : random_.below(3);
  const size_t fewer = random_.chance(0.02) ? ballast.size() : random_.below(3);
  for (size_t i = 0; i < fewer && !ballast.empty(); ++i, ballast.pop_back()) {
    std::swap(ballast[random_.below(ballast.size())], ballast.back());
    boot.clients().release(ballast.back());
  }
  for (size_t i = 0; i < more && ballast_taken_ < kMostInASeed; ++i) {
    ballast.push_back(fmt::format("ballast-{}", ballast_taken_++));
    boot.clients().acquire({.lease = ballast.back()});
  }
}

void Load::publish(Boot& /*boot*/) {
  const std::string lease = random_.pick(leases_);
  for (const HostNumber host : world_.hosts_up()) world_.boot(host)->clients().publish(lease);
}

}  // namespace tenure::sim
