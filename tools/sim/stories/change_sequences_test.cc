// Each seed draws several changes of disks in a row, and then what an operator may do or suffer
// later, with one array down. TENURE_SEED_SHIFT draws others.

#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

using testing::Contains;
using enum ResizeStage::Stage;

constexpr uint64_t kSeeds = 40;

sim::Setup draw_setup(uint64_t seed) {
  Random random(seed);
  DiskSet kept;
  for (const DiskNumber disk : random.some(3, kMaxDisks)) kept.set(disk);
  const sim::Setup setup{.seed = seed, .hosts = 4};
  return random.pick({three_of_five(setup), one_of_three(setup), five_that_keep(kept, setup)});
}

class Sequence : public ResizeStage {
 public:
  explicit Sequence(uint64_t seed) : ResizeStage(draw_setup(seed)) {
    EXPECT_THAT(acquire(kHolder, "vm", 2min), granted());
    wait(5s);
  }

  void draw_a_change() {
    back_up();
    const bool can_resize = stage_of(kRival) == kSmall || world.setup().disks == kMaxDisks;
    const uint32_t choice = places().count() == 1 ? 0 : random_.between(can_resize ? 0 : 2, 3);
    if (choice == 0) ASSERT_EQ(change(), "");
    if (choice == 1) lose_a_change();
    if (choice == 2) replace(any_place());
    if (choice == 3) maintain_all(/*adds=*/stage_of(kRival) == kSmall && is_formatted_large());
    wait(2min);
    ASSERT_TRUE(is_whole());
  }

  void draw_an_aftermath() {
    const DiskNumber disk = any_place();
    const uint32_t choice = random_.below(4);
    if (choice == 0) renew(disk);
    if (choice == 1) restore(disk);
    // A host whose list has only the first disk needs that one.
    down_.set(world.setup().formatted() == 1 ? random_.pick({kB, kC}) : any_place());
    kill_disk(places_in(down_).front());
    wait(random_.up_to(1min));
    if (choice == 2) maintain_all(/*adds=*/false);
    if (choice == 3) power_off(*this);
    kill_host(kWitness);
    ASSERT_TRUE(start_all(5min));
    wait(2min);
    if (!has_stopped_ && choice != 3) {
      EXPECT_THAT(acquire(kWitness, "vm"), busy());
    } else {
      EXPECT_THAT(names(kWitness), Contains("vm"));
    }
    EXPECT_EQ(resets(), 0U);
  }

 private:
  DiskSet places() { return step_of(kRival).all(world.setup().formatted()); }
  DiskNumber any_place() { return random_.pick(places_in(places())); }
  // The simulator's hosts always list the disks that were formatted.
  bool is_formatted_large() { return !world.setup().starts_small; }
  bool is_whole() {
    const ClusterStatus seen = view(kRival);
    return std::ranges::all_of(places_in(places()), [&](DiskNumber disk) {
      return seen.disks[disk].state == DiskState::kOk && seen.disks[disk].vote == Vote::kVoting;
    });
  }

  void back_up() {
    for (const DiskNumber disk : places_in(places())) {
      if (!backups_.contains(disk) || random_.chance(0.3))
        backups_.insert_or_assign(disk, contents(disk));
    }
  }

  // Its host dies, and an array is away for longer than the others wait.
  void lose_a_change() {
    const DiskNumber away = random_.below(kMaxDisks);
    change_until(kJoint);
    wait(random_.up_to(2s));
    crash_disk(away, 1ms, 3min);
    kill_host(kLeader);
    wait(2min);
    EXPECT_TRUE(step_of(kRival).moving.none());
    wait(2min);
    ASSERT_TRUE(start_all());
  }

  void renew(DiskNumber disk) {
    swap_disk(disk, world.blank_disk());
    wait(5s);
    const Result<> repaired = repair(kLeader, disk, true);
    ASSERT_TRUE(repaired) << repaired.error();
    wait(2min);
  }

  void replace(DiskNumber disk) {
    ASSERT_TRUE(remove_disk(kLeader, disk, true));
    renew(disk);
    ASSERT_TRUE(add_disk(kLeader, disk));
  }

  void restore(DiskNumber disk) {
    if (!backups_.contains(disk)) return;
    swap_disk(disk, backups_.at(disk));
    wait(2min);
    EXPECT_EQ(label_of(disk).seats(), places());
    if (state_of(disk, kLeader) == DiskState::kForeign) ASSERT_TRUE(repair(kLeader, disk, true));
    wait(2min);
  }

  void maintain_all(bool adds) {
    const DiskSet listed = adds ? kAToE : places();
    power_off(*this);
    has_stopped_ = true;
    const MaintenanceOptions options{.keep_lost = true, .add_disks = adds, .without = down_};
    ASSERT_EQ(maintain_with(*this, options, listed), "");
    ASSERT_TRUE(start_all());
  }

  Random& random_ = world.context().random;
  std::map<DiskNumber, Storage> backups_;
  DiskSet down_;
  bool has_stopped_ = false;
};

class ChangeSequence : public testing::TestWithParam<uint64_t> {};

TEST_P(ChangeSequence, LeavesAClusterThatRidesOutALostArray) {
  Sequence cluster(GetParam());
  for (uint64_t left = 2 + GetParam() % 3; left > 0; --left)
    ASSERT_NO_FATAL_FAILURE(cluster.draw_a_change());
  cluster.draw_an_aftermath();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangeSequence, testing::Range(uint64_t{1}, kSeeds + 1));

}  // namespace
}  // namespace tenure::sim
