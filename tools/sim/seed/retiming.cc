#include "sim/seed/retiming.h"

namespace tenure::sim {
namespace {

constexpr Duration kLongestRideOut = 30s;

// A newcomer would now wait no longer than that, whatever old copies of the disks it were shown.
void keep_checking_the_limit(World& world, Duration limit) {
  for (const HostNumber host : world.members()) {
    const Duration left = world.boot(host)->fence().deadline() - world.now();
    if (left > Span{.fence = limit}.fence_with_drift())
      world.context().fail("host {} may run for {} s, over the limit", host, to_seconds(left));
  }
  world.context().timeline.after(1s, [&world, limit] { keep_checking_the_limit(world, limit); });
}

void lower_the_limit(World& world, Duration ride_out) {
  Clients& clients = world.boot(world.context().random.pick(world.members()))->clients();
  clients.limit_timers(ride_out, [&world, ride_out](auto lowered) {
    if (!lowered) return;
    world.context().reach("sim: the limit on the timers is lowered");
    keep_checking_the_limit(world, *world.setup().timers.longest_fence_for(ride_out));
  });
}

}  // namespace

void plan_retiming(Plan& plan) {
  plan.drills = plan.sickly = plan.maintenance = plan.only_voting = false;
  plan.setup.hosts = std::min(plan.setup.hosts, 5U);
  plan.setup.timers = plan.setup.disks > 1 ? *Timers::profile("quick") : *Timers::riding_out(5s);
  plan.setup.longer_fence = Timers::riding_out(kLongestRideOut)->span_for({6s}).fence;
  plan.setup.fence_limit = Timers::riding_out(kLongestRideOut)->longest_fence();
}

void keep_retiming(World& world, Story& story, Instant until) {
  Random& random = world.context().random;
  world.context().timeline.after(random.any_scale(500ms, 40s), [=, &world, &story, &random] {
    if (world.now() >= until) return;
    keep_retiming(world, story, until);
    if (world.members().empty()) return;
    if (random.chance(0.25)) {
      const std::string name = world.boot(random.pick(world.members()))->options().name;
      return world.boot(random.pick(world.members()))->clients().fence(name, [&world](auto fenced) {
        if (fenced) world.context().reach("sim: a host is fenced");
      });
    }
    const auto ride_out =
        random.pick<Duration>({world.setup().timers.ride_out(), 10s, 22s, kLongestRideOut});
    if (random.chance(0.15))
      lower_the_limit(world, random.pick<Duration>({world.setup().timers.ride_out(), 10s}));
    world.boot(random.pick(world.members()))->clients().set_timers(ride_out, [&world](auto set) {
      if (set) world.context().reach("sim: every host adopts new timers");
    });
    if (random.chance(0.6)) return;
    // Its last pulses are the first with the new span, and may reach only some disks.
    world.context().timeline.after(random.up_to(6s), [&, host = random.pick(world.members())] {
      for (const DiskNumber disk : world.all_disks()) {
        story.cut({host}, {disk}, random.pick({Cut::kLoseRequests, Cut::kLoseReplies}),
                  world.setup().longest_fence());
      }
    });
  });
}

}  // namespace tenure::sim
