#include "sim/seed/cache_races.h"

#include "sim/world/handover.h"
#include "sim/world/instant_rival.h"

namespace tenure::sim {
namespace {

constexpr int kEpisodes = 8;
constexpr Duration kRace = 150ms;

}  // namespace

void CacheRaces::prepare(Random& random, Setup& setup) {
  setup.hosts = 4;
  setup.disks = random.pick({1, 3, 3});
  setup.timers = setup.disks > 1 ? *Timers::profile("quick") : *Timers::custom(1s, 14s);
  setup.speed = {.latency = 500us,
                 .jitter = 1ms,
                 .straggling = random.pick({0.02, 0.1, 0.2}),
                 .straggle = 15ms,
                 .tearing = random.pick({0.0, 0.3})};
  const auto size = random.pick<uint16_t>({2, 4});
  setup.grouping = {size, size, 0};
  setup.ids = random.chance(0.3) ? host_ids_for(setup.hosts) + setup.hosts : 0;
}

CacheRaces::CacheRaces(World& world, Story& story) : world_(world), story_(story) {}

void CacheRaces::run() {
  world_.context().reach("sim: hosts race for one cell");
  for (const HostNumber host : world_.all_hosts())
    world_.start(host, {.host_id = layout_.host_ids - host});
  story_.start_all();
  std::vector episodes{&CacheRaces::race,
                       &CacheRaces::race_in_batches,
                       &CacheRaces::race_with_a_full_row,
                       &CacheRaces::race_past_a_late_write,
                       &CacheRaces::race_over_bad_sectors,
                       &CacheRaces::succeed_a_holder,
                       &CacheRaces::outlive_a_giver};
  if (world_.setup().disks > 1)
    episodes.insert(episodes.end(), 7, &CacheRaces::race_through_a_loss);
  for (int left = kEpisodes; left > 0; --left) {
    await_vouchers();
    if (world_.halted() || world_.members().size() < world_.setup().hosts) return;
    (this->*random_.pick(episodes))();
  }
}

void CacheRaces::await_vouchers() {
  const auto has_them = [this] {
    return world_.context().rival->cached().count() == world_.setup().disks;
  };
  if (has_them()) return;
  if (!world_.run_until(has_them, 3min) && !world_.halted() && !world_.members().empty())
    world_.context().fail("no progress: some disk's cache has no voucher");
  story_.wait(random_.up_to(6s));
}

std::string CacheRaces::new_name(size_t row) {
  for (;;) {
    std::string name = fmt::format("vm-{}", random_.below(1'000'000'000));
    if (row_of(LeaseKey::of(name)) == row) return name;
  }
}

void CacheRaces::ask(HostNumber host, const std::string& lease) {
  if (!story_.up(host)) return;
  story_.ask(host, {.lease = lease,
                    .hold = random_.any_scale(10ms, lease == contested_ ? kRace : 3s),
                    .shared = random_.chance(0.15)});
}

void CacheRaces::start_a_race() {
  const Duration spread = random_.any_scale(1ms, 30ms);
  for (const HostNumber host : world_.all_hosts()) {
    for (const std::string& lease : {new_name(), contested_}) {
      if (random_.chance(0.6))
        world_.context().timeline.after(random_.up_to(spread), [=, this] { ask(host, lease); });
    }
  }
}

void CacheRaces::race() {
  for (int left = 3; left > 0; --left) {
    start_a_race();
    story_.wait(kRace);
  }
}

void CacheRaces::race_in_batches() {
  for (const HostNumber host : random_.some(3, world_.setup().hosts)) {
    if (random_.chance(0.5)) {
      const Range region = random_.pick({layout_.pages(), layout_.cells(), layout_.calls()});
      story_.hold_sectors(host, disks_, {region, Traffic::kWrites}, random_.up_to(2 * kRace));
    }
    // A small batch goes unpaged, and a large one calls for a sweep.
    for (size_t left = random_.pick({30, 30, 130}); left > 0; --left)
      story_.ask(host, {.lease = new_name(left % Layout::kRows), .hold = 4 * kRace});
    story_.wait(random_.any_scale(1ms, kRace));
  }
  story_.wait(1s);
}

// That leaves its host unpaged until the first release.
void CacheRaces::race_with_a_full_row() {
  for (const HostNumber host : random_.some(2, world_.setup().hosts)) {
    if (random_.chance(0.5)) {
      const Range region =
          random_.pick({Range{layout_.record(*story_.id_of(host))}, layout_.head()});
      story_.hold_sectors(host, disks_, {region, Traffic::kWrites}, random_.up_to(kRace));
    }
    for (size_t left = Page::kMostSlots; left > 0; --left)
      story_.ask(host, {.lease = new_name(), .hold = 4 * kRace});
    ask(host, contested_);
    story_.ask(host, {.lease = new_name(), .hold = 4 * kRace});
    story_.wait(random_.any_scale(1ms, kRace));
  }
  random_.chance(0.5) ? race() : race_over_bad_sectors();
  race();
}

void CacheRaces::race_past_a_late_write() {
  for (int left = 4; left > 0; --left) {
    const Hold hold{random_.pick({layout_.pages(), layout_.cells(), layout_.head()}),
                    random_.pick({Traffic::kWrites, Traffic::kAll}), random_.chance(0.3)};
    start_a_race();
    story_.wait(random_.pick({0, 1}) * random_.up_to(10ms));
    story_.hold_sectors(any_member(), disks_, hold, random_.any_scale(2ms, kRace));
    story_.wait(kRace);
  }
}

// A live host mends its own sectors.
void CacheRaces::race_over_bad_sectors() {
  const HostNumber host = any_member();
  const HostId id = *story_.id_of(host);
  const uint32_t group = layout_.group_of(id);
  story_.await(story_.ask(host, {.lease = contested_, .hold = 4 * kRace}));
  for (const SectorNo sector : {layout_.page(id, 0), layout_.flag(0, group), layout_.note(0, group),
                                layout_.table_flag(), layout_.table_note()}) {
    if (random_.chance(0.5)) continue;
    world_.context().trace("FAULT sector {} of every disk is corrupted", sector);
    for (const DiskNumber disk : disks_) world_.array(disk).storage().corrupt(sector, random_);
  }
  race();
}

// The host's claims go to two disks. One of those loses them, and the host may not live to mend it.
void CacheRaces::race_through_a_loss() {
  const Disks disks = random_.some(2, world_.setup().disks);
  const HostNumber host = any_member();
  Storage old = world_.array(disks[0]).storage();
  story_.cut({host}, {disks[1]}, Cut::kErrors, random_.between(1s, 2 * fence_));
  story_.ask(host, {.lease = new_name(), .hold = 4 * fence_, .write_every = 1s});
  if (random_.chance(0.2)) {
    for (size_t left = Page::kMostSlots; left > 0; --left)
      story_.ask(host, {.lease = new_name(), .hold = 4 * fence_});
  }
  start_a_race();
  story_.wait(random_.chance(0.3) ? random_.up_to(10ms) : random_.up_to(1s));
  story_.restore_disk(disks[0],
                      with_cache_of(world_.array(disks[0]).storage(), old, layout_, random_),
                      [this](HostNumber) { return random_.any_scale(10us, 10ms); });
  story_.wait(random_.any_scale(1ms, 1s));
  story_.end_doubt(disks[0]);
  if (random_.chance(0.3)) die_and_return(host);
}

void CacheRaces::succeed_a_holder() {
  const HostNumber host = any_member();
  story_.await(story_.ask(host, new_name()));
  die_and_return(host);
  race();
}

// Its offer stays open on the disks.
void CacheRaces::outlive_a_giver() {
  const Hosts hosts = random_.some(2, world_.setup().hosts);
  const std::string lease = new_name();
  story_.await(story_.ask(hosts[0], lease));
  if (!story_.up(hosts[0])) return;
  start_handover(world_, {.from = hosts[0],
                          .to = {hosts[1]},
                          .lease = lease,
                          .wait = fence_,
                          .closes = false,
                          .adjust = [](Ask& ask) { ask.hold = 10ms; }});
  story_.wait(kRace);
  die_and_return(random_.pick(hosts));
}

void CacheRaces::die_and_return(HostNumber host) {
  story_.kill_host(host);
  story_.wait(random_.up_to(3 * fence_));
  world_.start(host, {.host_id = layout_.host_ids - host});
  story_.start_all();
}

}  // namespace tenure::sim
