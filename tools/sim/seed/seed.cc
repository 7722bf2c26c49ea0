#include "sim/seed/seed.h"

#include <algorithm>

#include "sim/seed/drills.h"
#include "sim/seed/nemesis.h"
#include "sim/seed/overhaul.h"
#include "sim/seed/recovery.h"

namespace tenure::sim {
namespace {

void play(World& world, Story& story, const Plan& plan) {
  ContentFaults contents(world, story);
  Strikes strikes(world, story, contents);
  std::optional<Nemesis> nemesis;
  if (!plan.drills) nemesis.emplace(world, strikes, plan);
  if (plan.restarting) nemesis->keep_restarting();
  Caretaker caretaker(world, !plan.drills, [&](HostNumber host) {
    if (nemesis) nemesis->host_is_starting(host);
  });
  Load load(world, plan);

  load.start();
  if (nemesis) {
    const Duration fence = plan.setup.timers.fence;
    world.run_for(world.context().random.between(fence, 5 * fence));
    nemesis->stop();
    // The faults that are in force run their course, and what comes as they lift matters most.
    world.run_until(story.calm_at() + kDrain);
  } else {
    Drills(world, story, contents, load, plan).run();
  }
  load.stop();
  Recovery recovery(world, story, plan);
  recovery.run(caretaker, contents);

  const bool whole = recovery.lost().none();
  if (!plan.maintenance || world.halted() || contents.progress_waived() || !whole) return;
  caretaker.stop();
  Overhaul(world, story, plan).run();
}

}  // namespace

SeedResult run_seed(uint64_t seed, const SeedOptions& options) {
  Plan plan = make_plan(seed, options.tracing);
  if (options.luns) put_on_luns(plan.setup);
  plan.setup.hostility.wrong_wall_clocks = seed % 4 != 0;
  World world(plan.setup);
  Story story(world);
  Context& context = world.context();
  context.trace("seed {}: {}", seed, describe(plan));
  play(world, story, plan);

  SeedResult result{.failures = story.failures(), .reached = context.reached};
  result.simulated = world.now();
  result.grants = std::ranges::count(context.history.results, judge::Outcome::kGranted,
                                     &judge::ResultRecord::outcome);
  result.joins = context.history.joins.size();
  result.resets = story.resets();
  result.image_writes = context.history.writes.size();
  return result;
}

}  // namespace tenure::sim
