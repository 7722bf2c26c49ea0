#include "sim/seed/plan.h"

namespace tenure::sim {
namespace {

constexpr std::string_view kElection = "leader-";
constexpr std::string_view kIdleLeader = "leader-0";  // It writes to no disk.
constexpr uint64_t kFirstRareSeed = 12'000;

// Small clusters are cheap, and their hosts collide more.
uint32_t pick_hosts(Random& random) {
  const uint32_t percentile = random.below(100);
  if (percentile < 45) return 3;
  if (percentile < 82) return random.between(4, 5);
  if (percentile < 96) return random.between(6, 10);
  return percentile < 99 ? random.between(11, 25) : random.between(26, 50);
}

Timers pick_timers(Random& random, bool drills) {
  const uint32_t percentile = random.below(drills ? 40 : 100);
  if (percentile < 1) return *Timers::profile("patient");
  if (percentile < 5) return *Timers::profile("default");
  if (percentile < 7) return *Timers::custom(10s, 44s);
  if (percentile < 16) return *Timers::profile("fast");
  const auto renew = random.pick<Duration>({500ms, 1s, 1s, 2s, 2s, 3s, 5s});
  Duration least_fence = renew;
  while (!Timers::custom(renew, least_fence)) least_fence += 500ms;
  return *Timers::custom(renew, least_fence + random.pick<Duration>({0s, 1s, 2s, 3500ms, 6s}));
}

Speed pick_speed(Random& random, bool drills) {
  Speed speed{.latency = random.any_scale(100us, drills ? 1ms : 10ms)};
  speed.jitter = random.up_to(2 * speed.latency);
  speed.tearing = random.pick({0.0, 0.0, 0.1, 0.5});
  return speed;
}

std::vector<std::string> pick_leases(Random& random) {
  std::vector<std::string> leases;
  for (uint32_t left = random.pick({1, 1, 1, 2, 2, 3, 4, 12}); left > 0; --left) {
    // The name decides which disk has the image.
    leases.push_back(fmt::format("vm-{}-{}", leases.size(), random.below(100)));
  }
  if (random.chance(0.3)) leases.push_back(fmt::format("{}{}", kElection, leases.size() - 1));
  return leases;
}

// A few groups will do, and each costs time.
void add_a_cache(Random& random, Setup& setup) {
  const auto size = static_cast<uint16_t>(random.between(2, 4) + setup.hosts / 4);
  setup.grouping = {size, static_cast<uint16_t>(size * random.between(1, 2)), 0};
  if (random.chance(0.5)) setup.ids = host_ids_for(setup.hosts) + random.between(size, 2 * size);
}

void add_votes(Random& random, Plan& plan) {
  plan.voting = true;
  plan.only_voting = random.chance(0.4);
  plan.drills = plan.sickly = false;
  plan.dense = plan.dense && random.chance(0.05);
  plan.setup.hostility.slot_bytes = Hostility().slot_bytes;
  if (plan.setup.disks == 1) plan.setup.disks = 3;
  if (random.chance(0.3)) plan.setup.vote_out_after = random.up_to(2 * plan.setup.timers.fence);
}

// Now and then disks are voted out too, between the changes and during them.
void add_resizing(Random& random, Plan& plan) {
  Setup& setup = plan.setup;
  plan.resizing = true;
  plan.voting = random.chance(0.15);
  plan.maintenance = false;
  setup.disks = random.chance(0.2) ? 3 : 5;
  setup.starts_small = setup.disks == 3 || random.chance(0.5);
  setup.kept = first_places(setup.disks - 2);
  if (setup.starts_small) return;
  setup.kept.reset();
  for (const DiskNumber disk : random.some(3, 5)) setup.kept.set(disk);
}

}  // namespace

Plan make_plan(uint64_t seed, Tracing tracing) {
  Random random(seed);
  Plan plan{.leases = pick_leases(random), .forgetting = random.chance(0.4)};
  plan.drills = random.chance(plan.forgetting ? 0.5 : 0.15);
  plan.sickly = !plan.drills && !plan.forgetting && random.chance(0.1);
  plan.drills = plan.drills || plan.sickly;
  plan.setup = {
      .seed = random.next(),
      .hosts = pick_hosts(random),
      .disks = random.pick({1U, 3U, 3U, 3U, 3U, 3U, 3U, 3U, 5U, 5U}),
      .timers = pick_timers(random, plan.drills),
      .speed = pick_speed(random, plan.drills),
      .queue = static_cast<disk::QueuePolicy>(random.below(disk::kQueuePolicyNames.size())),
      .hostility = {.lingering = random.pick({0.0, 0.5, 0.5, 1.0}),
                    .stubborn_holders = random.chance(0.7),
                    .holder_patience = random.any_scale(100ms, 10s)},
      .tracing = tracing,
  };
  plan.sharing = random.chance(0.3) ? random.pick({0.3, 0.6, 0.9}) : 0;
  plan.watching = random.chance(0.15);
  plan.restarting = !plan.drills && random.chance(0.2);
  plan.maintenance = random.chance(0.1);
  if (plan.maintenance) plan.setup.fence_limit = 40s;  // The longest that an Overhaul sets.
  plan.rare = seed >= kFirstRareSeed && !plan.drills && random.chance(0.6);
  if (plan.rare && plan.forgetting && random.chance(0.3)) plan.setup.disks = 5;
  plan.dense = seed >= kFirstDenseSeed && !plan.drills;
  if (random.chance(0.5)) add_a_cache(random, plan.setup);
  plan.setup.head_start = plan.setup.seed % 4 != 3;
  if (plan.sickly && seed >= kFirstRareSeed && seed % 3 == 0)
    plan.setup.hostility.slot_bytes = 4096;
  if (seed >= kFirstVotingSeed) add_votes(random, plan);
  plan.setup.hostility.moves_disks =
      seed >= kFirstReplacingSeed && seed < kFirstReplacingSeed + 1'000'000;
  if (seed - kFirstResizingSeed < kResizingSeeds) add_resizing(random, plan);
  return plan;
}

void put_on_luns(Setup& setup) {
  setup.hostility.numbers_luns = true;
  setup.hostility.keeps_writes = true;
  setup.hostility.kernel_patience = Random(setup.seed).any_scale(1s, setup.timers.fence);
}

std::string describe(const Plan& plan) {
  const Setup& setup = plan.setup;
  return fmt::format(
      "{} hosts, {} disks, {} leases; renew {} s, expiry {} s, fence {} s; latency {} "
      "s; {} queues{}{}{}{}{}{}{}{}{}{}{}",
      setup.hosts, setup.disks, plan.leases.size(), to_seconds(setup.timers.renew),
      to_seconds(setup.timers.expiry), to_seconds(setup.timers.fence),
      to_seconds(setup.speed.latency), name_of(setup.queue), plan.drills ? "; drills" : "",
      plan.forgetting ? "; forgetting" : "", plan.sharing > 0 ? "; sharing" : "",
      plan.watching ? "; watching" : "", plan.restarting ? "; restarting" : "",
      plan.maintenance ? "; maintenance" : "", plan.rare ? "; rare" : "",
      plan.dense ? "; dense" : "", plan.voting ? "; voting" : "",
      plan.resizing ? fmt::format("; resizing around {}", setup.kept.to_string()) : "",
      plan.has_cache() ? "; cache" : "");
}

bool is_election(std::string_view lease) { return lease.starts_with(kElection); }
bool has_image(std::string_view lease) { return lease != kIdleLeader; }

}  // namespace tenure::sim
