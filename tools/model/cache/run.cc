#include "model/cache/run.h"

#include "model/cache/host.h"
#include "model/cache/instant_rival.h"
#include "model/cache/losses.h"

namespace tenure::model::cache {
namespace {

constexpr Duration kFaultsLast = 1500ms;
constexpr Duration kTimeToRecover = 60s;

// Starts the hosts, resets them, and gives their IDs to others.
class Cluster {
 public:
  explicit Cluster(World& world) : world_(world) {
    for (int started = 0; started < world.weather.hosts;) {
      const int id = world.time.below(kIds);
      if (hosts_[id]) continue;
      start(id);
      ++started;
    }
    tasks_.spawn(keep_striking());
  }

  bool all_have_had_turns() const {
    return std::ranges::all_of(hosts_,
                               [](const auto& host) { return !host || host->has_had_its_turn(); });
  }

 private:
  void start(int id) {
    hosts_[id].emplace(world_, id, [this, id] { maybe_reset(id); });
  }

  Task<> keep_striking() {
    for (;;) {
      co_await world_.time.sleep(world_.time.about(100ms));
      maybe_reset(world_.time.below(kIds));
    }
  }

  void maybe_reset(int id) {
    if (!hosts_[id] || doomed_[id] || !world_.strikes(world_.weather.dying)) return;
    doomed_.set(id);
    tasks_.spawn(reset_and_replace(id));
  }

  Duration a_while() { return world_.time.about(world_.time.one_of({1ms, 10ms, 100ms})); }

  Task<> reset_and_replace(int id) {
    co_await world_.time.sleep(a_while());
    const int incarnation = hosts_[id]->incarnation();
    hosts_[id].reset();
    const Time verdict = world_.time.now() + a_while();
    const Time drained = verdict + a_while();
    world_.judge.reset(id, drained);
    co_await world_.time.scheduler().sleep_until(verdict);
    world_.fates[incarnation] = {++world_.verdicts, drained};
    co_await world_.time.sleep(10 * a_while());
    doomed_.reset(id);
    start(id);
  }

  World& world_;
  ById<std::optional<Host>> hosts_;
  Ids doomed_;
  Tasks tasks_;
};

bool every_note_is_fresh(const World& world) {
  for (int disk = 0; disk < world.weather.disks; ++disk) {
    const Image& image = world.disks[disk].image;
    if (image.table_flag != image.table_note.nonce || image.table_note.unpaged.any()) return false;
    for (int row = 0; row < kRows; ++row) {
      for (int group = 0; group < kGroups; ++group) {
        const bool open = !world.has_gate(group) || image.gates[group];
        if (open && image.flags[row][group] != image.notes[row][group].nonce) return false;
      }
    }
  }
  return true;
}

bool every_disk_is_sound(const World& world) {
  return std::ranges::all_of(
      world.disks, [](const Disk& disk) { return disk.cache_vouched_for == disk.session; });
}

}  // namespace

std::string_view run(uint64_t seed, Rule without, Tally& tally) {
  World world(seed, without);
  Cluster cluster(world);
  Tasks faults;
  for (int at_once = 0; world.weather.forgetful && at_once < world.weather.disks / 2; ++at_once)
    faults.spawn(keep_losing_writes(world));
  const auto broken = [&] {
    check_nothing_is_hidden(world);
    return !world.judge.breach().empty();
  };
  world.time.run_until(broken, kFaultsLast);

  faults.cancel();
  world.calm = true;
  const auto expect = [&](auto condition, std::string_view otherwise) {
    const auto ended = [&] { return broken() || condition(); };
    world.judge.require(world.time.run_until(ended, kTimeToRecover), otherwise);
  };
  if (world.weather.calms) {
    expect([&] { return cluster.all_have_had_turns(); }, "a host never got the lease");
    expect([&] { return every_disk_is_sound(world); }, "a disk never caught up");
    expect([&] { return every_note_is_fresh(world); }, "a note stayed stale");
  }
  for (const auto& [situation, times] : world.tally) tally[situation] += times;
  return world.judge.breach();
}

}  // namespace tenure::model::cache
