#include "sim/seed/lost_histories.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr HostNumber kHolder = 0;
constexpr HostNumber kRival = 1;
constexpr HostNumber kHeir = 2;
constexpr HostId kSharedId = 1;
constexpr HostId kRivalsId = 2;

}  // namespace

void LostHistories::prepare(Random& random, Setup& setup) {
  setup.hosts = 3;
  setup.disks = random.pick({3, 3, 5});
  // Only the wall clock keeps generations rising from one history to the next.
  setup.hostility.wrong_wall_clocks = false;
}

LostHistories::LostHistories(World& world, Story& story)
    : world_(world), story_(story), random_(world.context().random) {
  for (const DiskNumber disk : world.all_disks()) copies_.push_back({world.array(disk).storage()});
}

void LostHistories::run() {
  world_.context().reach("sim: an ID's history is lost");
  for (uint32_t left = random_.between(1, 3); left > 0 && !world_.halted(); --left) {
    begin_a_history();
    end_a_history();
  }
  if (!world_.halted()) begin_a_history();
  if (!world_.halted()) bring_back_every_array();
}

void LostHistories::begin_a_history() {
  const Setup& setup = world_.setup();
  const Disks before = std::exchange(down_, random_.some(setup.minority(), setup.disks));
  for (const DiskNumber disk : world_.all_disks()) {
    const bool was_down = std::ranges::count(before, disk) > 0;
    const bool is_down = std::ranges::count(down_, disk) > 0;
    if (was_down && !is_down) story_.start_disk(disk);
    if (!was_down && is_down) story_.kill_disk(disk);
    if (!was_down && !is_down && random_.chance(0.9)) restore(disk);
  }
  do {
    lease_ = fmt::format("vm-{}", random_.below(10));
  } while (std::ranges::count(down_, judge::image_disk(lease_, setup.disks)) > 0);
  for (uint32_t left = random_.pick({1, 1, 2, 3}); left > 0 && !world_.halted(); --left) {
    story_.kill_host(kHolder);
    start_holder();
  }
}

void LostHistories::start_holder() {
  world_.start(kHolder, {.host_id = kSharedId});
  // Disks that are restored to different moments can look like snapshots, and then it cannot join.
  story_.await(ask(kHolder));
  story_.wait(random_.any_scale(1ms, 3 * fence()));
  for (const DiskNumber disk : world_.all_disks()) {
    if (random_.chance(0.3)) copies_[disk].push_back(world_.array(disk).storage());
  }
}

void LostHistories::end_a_history() {
  story_.kill_host(kHolder);
  if (random_.chance(0.5)) return;
  world_.start(kRival, {.host_id = kRivalsId});
  story_.wait(random_.between(fence(), 4 * fence()));
  story_.kill_host(kRival);
}

void LostHistories::bring_back_every_array() {
  const auto pause = [this] { story_.wait(random_.any_scale(100ms, 4 * fence())); };
  const Instant returns = story_.now() + random_.up_to(5 * fence());
  const auto look_at_the_time = [&] {
    if (story_.now() < returns) return;
    for (const DiskNumber disk : std::exchange(down_, {})) story_.start_disk(disk);
  };
  world_.start(kRival, {.host_id = kRivalsId});
  if (random_.chance(0.5)) world_.start(kHeir, {.host_id = kSharedId});
  for (uint32_t left = random_.between(1, 6); left > 0 && !world_.halted(); --left) {
    const Story::Call& call = story_.ask(kRival, lease_, random_.any_scale(100ms, 3 * fence()));
    story_.await(call);
    // The judge objects to that, unless the holder never had it.
    if (call.granted()) return;
    look_at_the_time();
    if (random_.chance(0.3)) story_.status(kRival, {lease_});
    if (random_.chance(0.3)) {
      story_.kill_host(kRival);
      world_.start(kRival, {.host_id = kRivalsId});
    }
    pause();
  }
  if (world_.halted()) return;
  if (!story_.up(kHolder)) return world_.context().fail("a lost history has reset a running host");
  const Story::Call& call = ask(kRival);
  story_.kill_host(kHolder);
  pause();
  for (const DiskNumber disk : down_) story_.start_disk(disk);
  expect_a_grant(call);
}

// Later copies are dropped: see journal/bugs/Z11.md.
void LostHistories::restore(DiskNumber disk) {
  std::vector<Storage>& copies = copies_[disk];
  copies.erase(copies.begin() + random_.between(1, copies.size()), copies.end());
  world_.context().trace("FAULT disk {} is restored from copy {}", disk, copies.size());
  story_.begin_doubt(disk);
  story_.crash_disk(disk, 1ms, 10ms);
  world_.array(disk).storage() = copies.back();
}

const Story::Call& LostHistories::ask(HostNumber host) {
  return story_.ask(host, lease_, 10 * fence());
}

void LostHistories::expect_a_grant(const Story::Call& call) {
  const AcquireResult result = story_.await(call);
  if (!call.granted() && !world_.halted())
    world_.context().fail("host {} cannot get {}: {}", call.host, lease_, result.reason);
}

}  // namespace tenure::sim
