#include "sim/seed/seed.h"

#include <algorithm>

#include "sim/seed/cache_races.h"
#include "sim/seed/drills.h"
#include "sim/seed/guests.h"
#include "sim/seed/hazards.h"
#include "sim/seed/lost_histories.h"
#include "sim/seed/nemesis.h"
#include "sim/seed/overhaul.h"
#include "sim/seed/recovery.h"
#include "sim/seed/resizing.h"
#include "sim/seed/retiming.h"
#include "sim/seed/voting.h"
#include "sim/world/instant_rival.h"
#include "sim/world/lost_audit.h"

namespace tenure::sim {
namespace {

constexpr double kChanceOfAHazard = 0.1;
constexpr double kChanceOfLostHistories = 0.05;
constexpr uint64_t kGuestsEvery = 7;
constexpr uint64_t kCacheRacesEvery = 10;
constexpr uint64_t kRetimedOneIn = 25;
constexpr int kRenewalsForVotes = 100;

void play(World& world, Story& story, const Plan& plan) {
  ContentFaults contents(world, story);
  Strikes strikes(world, story, contents);
  std::optional<Nemesis> nemesis;
  if (!plan.drills) nemesis.emplace(world, strikes, plan);
  if (plan.restarting) nemesis->keep_restarting();
  if (plan.only_voting) nemesis->stop();
  std::optional<Voting> voting;
  if (plan.voting) voting.emplace(world, story, contents);
  std::optional<Resizing> resizing;
  if (plan.resizing) resizing.emplace(world, story, contents);
  Caretaker caretaker(world, !plan.drills, [&](HostNumber host) {
    if (nemesis) nemesis->host_is_starting(host);
  });
  Load load(world, plan);
  if (nemesis) load.fail_guests_writes(story);

  load.start();
  if (nemesis) {
    const Duration fence = plan.setup.timers.fence;
    if (const Duration longer = plan.setup.longer_fence; longer > 0s) {
      keep_retiming(world, story, world.now() + longer);
      world.run_for(longer + 45s);  // An order to reset may wait its turn.
    }
    world.run_for(world.context().random.between(fence, 5 * fence));
    if (resizing) resizing->run_and_stop();
    if (voting) {
      world.run_for(kRenewalsForVotes * plan.setup.timers.renew);
      voting->stop();
    }
    nemesis->stop();
    // The faults that are in force run their course, and what comes as they lift matters most.
    world.run_until(story.calm_at() + kDrain);
  } else {
    Drills(world, story, contents, load, plan).run();
  }
  load.stop();
  Recovery recovery(world, story, plan);
  recovery.run(caretaker, contents);
  if (const Hosts members = world.members(); !members.empty() && !world.halted()) {
    const auto listed = std::make_shared<bool>(false);
    list_lost(world, *world.boot(members.front()), [listed](const auto&) { *listed = true; });
    world.run_until([&] { return *listed; }, 1s);
  }

  const bool whole = recovery.lost().none();
  if (!plan.maintenance || world.halted() || contents.progress_waived() || !whole) return;
  caretaker.stop();
  Overhaul(world, story, plan).run();
}

void add_up(World& world, Story& story, SeedResult& result) {
  const Context& context = world.context();
  result.failures = story.failures();
  result.reached.insert(context.reached.begin(), context.reached.end());
  result.simulated += world.now();
  result.grants += std::ranges::count(context.history.results, judge::Outcome::kGranted,
                                      &judge::ResultRecord::outcome);
  result.joins += context.history.joins.size();
  result.resets += story.resets();
  result.image_writes += context.history.writes.size();
}

void run_plan(uint64_t seed, const Plan& plan, SeedResult& result) {
  World world(plan.setup);
  InstantRival rival(world);
  Story story(world);
  world.context().trace("seed {}: {}", seed, describe(plan));
  play(world, story, plan);
  add_up(world, story, result);
}

// In a second cluster, with the plan's timers and hostility.
void run_a_hazard(Random& random, Setup setup, SeedResult& result) {
  const Hazards::Kind kind = Hazards::draw(random, setup);
  World world(setup);
  Story story(world);
  world.context().trace("a hazard follows, with {} hosts and {} disks", setup.hosts, setup.disks);
  Hazards(world, story).run(kind);
  add_up(world, story, result);
}

void lose_histories(Random& random, Setup setup, SeedResult& result) {
  LostHistories::prepare(random, setup);
  World world(setup);
  Story story(world);
  world.context().trace("lost histories follow, with {} disks", setup.disks);
  LostHistories(world, story).run();
  add_up(world, story, result);
}

void race_for_cells(Random random, Setup setup, SeedResult& result) {
  CacheRaces::prepare(random, setup);
  World world(setup);
  InstantRival rival(world);
  Story story(world);
  world.context().trace("races for a cell follow, with {} disks", setup.disks);
  CacheRaces races(world, story);
  races.run();
  add_up(world, story, result);
}

// In another cluster, under the plan's faults.
void run_guests(const Plan& plan, SeedResult& result) {
  World world(plan.setup);
  InstantRival rival(world);
  Story story(world);
  world.context().trace("guests follow");
  ContentFaults contents(world, story);
  Strikes strikes(world, story, contents);
  Nemesis nemesis(world, strikes, plan);
  if (plan.restarting) nemesis.keep_restarting();
  Caretaker caretaker(world, true, [&](HostNumber host) { nemesis.host_is_starting(host); });
  if (plan.only_voting) nemesis.stop();
  std::optional<Voting> voting;
  if (plan.voting) voting.emplace(world, story, contents);
  std::optional<Resizing> resizing;
  if (plan.resizing) resizing.emplace(world, story, contents);
  Guests guests(world);
  guests.start();
  const Duration fence = plan.setup.timers.fence;
  Random& random = world.context().random;
  for (int deaths = 0; deaths < 6; ++deaths) {
    world.run_for(random.up_to(2 * fence));
    if (!world.halted()) story.kill_host(random.below(plan.setup.hosts));
  }
  if (resizing) resizing->run_and_stop();
  if (voting) world.run_for(kRenewalsForVotes * plan.setup.timers.renew);
  nemesis.stop();
  if (voting) voting->stop();
  world.run_until(std::max(world.now() + 2 * fence, story.calm_at() + kDrain));
  guests.stop();
  caretaker.heal();
  std::string wrong;
  const auto is_excused = [&] { return world.halted() || contents.progress_waived(); };
  for (int tries = 0; tries < 60 && !is_excused() && !(wrong = guests.forgotten()).empty(); ++tries)
    world.run_for(fence);
  if (!wrong.empty() && !is_excused()) world.context().fail("no progress: {}", wrong);
  add_up(world, story, result);
}

void run_more_votes(uint64_t seed, Plan plan, SeedResult& result) {
  if (result.failures.empty() && seed % 3 == 0) run_guests(plan, result);
  if (!result.failures.empty() || seed % kRetimedOneIn != 0 || plan.setup.kept.count() == 1) return;
  plan_retiming(plan);
  run_plan(seed, plan, result);
}

}  // namespace

SeedResult run_seed(uint64_t seed, const SeedOptions& options) {
  Plan plan = make_plan(seed, options.tracing);
  if (options.luns) put_on_luns(plan.setup);
  plan.setup.hostility.wrong_wall_clocks = seed % 4 != 0;
  SeedResult result;
  if (options.only_races) {
    race_for_cells(Random(seed), plan.setup, result);
    return result;
  }
  run_plan(seed, plan, result);
  if (plan.voting || plan.resizing) {
    run_more_votes(seed, plan, result);
    return result;
  }
  Random random(~seed);
  if (result.failures.empty() && random.chance(kChanceOfAHazard))
    run_a_hazard(random, plan.setup, result);
  if (result.failures.empty() && random.chance(kChanceOfLostHistories))
    lose_histories(random, plan.setup, result);
  if (result.failures.empty() && seed % kGuestsEvery == 0 && !plan.drills) run_guests(plan, result);
  if (result.failures.empty() && seed % kCacheRacesEvery == 0)
    race_for_cells(Random(seed), plan.setup, result);
  if (result.failures.empty() && seed % kRetimedOneIn == 0) {
    plan_retiming(plan);
    run_plan(seed, plan, result);
  }
  return result;
}

}  // namespace tenure::sim
