// An array that is lost for good, with no spare LUN to put in its place.

#include "protocol/layout/notices.h"
#include "sim/seed/load.h"
#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class LostArray : public Stage {
 public:
  explicit LostArray(uint64_t seed = 1) : Stage({.seed = seed, .hostility = kHostile}) {
    wait(2min);
  }

  // Nothing that it had queued can land any more.
  void lose(DiskNumber disk) {
    begin_doubt(disk);
    kill_disk(disk);
    contents(disk) = world.blank_disk();
    world.context().destroyed.set(disk);
  }
};

TEST(Gone, LetsAnImageMoveThatWaitedForItsDrain) {
  LostArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.lose(kC);
  cluster.kill_host(kHolder);
  const Story::Call& waiting = cluster.ask(kRival, image_on(kC), 1h);
  cluster.wait(5min);
  ASSERT_FALSE(waiting.result);

  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
  cluster.wait(10s);
  EXPECT_TRUE(waiting.granted());
  EXPECT_THAT(cluster.view(kRival).disks[kC].detail, HasSubstr("declared gone"));
  EXPECT_TRUE(cluster.declare_gone(kRival, kC));

  // It holds for hosts that join later, and for later deaths.
  ASSERT_TRUE(cluster.start_all());
  cluster.kill_host(kRival);
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kC), 1min), granted());
}

TEST(Gone, WaivesNoOtherDrainAndLeavesTheMajorityAtTwo) {
  LostArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  cluster.lose(kC);
  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));

  cluster.cut({kRival}, {kB}, Cut::kLoseRequests, 10s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5s), testing::Not(granted()));
  cluster.wait(10s);
  // The checks see to it that the dead holder's writes to disk B come first.
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 1min), granted());
}

TEST(Gone, IsRefusedWhileThisHostOrAnyOtherReachesTheArray) {
  LostArray cluster;
  EXPECT_THAT(cluster.declare_gone(kWitness, kC).error(), HasSubstr("this host still reaches it"));
  cluster.hide(kWitness, {kC});
  cluster.hide(kRival, {kC});
  cluster.wait(1min);
  const Result<> declared = cluster.declare_gone(kWitness, kC);
  ASSERT_FALSE(declared);
  EXPECT_THAT(declared.error(), HasSubstr("\"host-0.1\" still reaches it"));
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);
}

// Its renewals reach no disk that the others read, so only its verdict says that it has stopped.
TEST(Gone, WaitsForTheResetOfAHostThatReachesOnlyThatArray) {
  LostArray cluster;
  cluster.hide(kWitness, {kC});
  cluster.hide(kRival, {kC});
  cluster.wait(1min);
  cluster.hide(kHolder, {kA, kB});
  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// The operator was wrong, and a guest writes to it again.
TEST(Gone, IsNotWaivedWhileItAnswersAgain) {
  LostArray cluster;
  cluster.kill_disk(kC);
  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
  cluster.start_disk(kC);
  cluster.wait(10s);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.kill_host(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 3min), testing::Not(granted()));
  EXPECT_THAT(cluster.view(kRival).disks[kC].detail, HasSubstr("tenure disk repair 2"));
  ASSERT_TRUE(cluster.repair(kWitness, kC, true));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 3min), granted());
}

// The rival never reaches the new disk, so only the marks tell it that the waiver has ended.
TEST(Gone, ARepairEndsTheWaiverOnEveryHost) {
  LostArray cluster;
  cluster.lose(kC);
  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
  cluster.hide(kRival, {kC});
  cluster.world.context().destroyed.reset(kC);
  cluster.start_disk(kC);
  cluster.wait(10s);
  ASSERT_TRUE(cluster.repair(kWitness, kC));
  cluster.wait(3min);
  ASSERT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);

  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.hide(kWitness, {kC});
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 3min), testing::Not(granted()));
}

// A declaration that was cut short can land at any time, and must not pass for the new disk's.
TEST(Gone, NoRepairTakesTheNumberOfADeclaration) {
  for (const uint32_t copies : {0, 1, 2, 3}) {
    Marks late;
    late.copies[kC] = copies;
    Marks repaired = late;
    late.set_gone(kC);
    ASSERT_TRUE(late.gone(kC));
    repaired.copies[kC] = repaired.next_copy(kC);
    repaired.merge(late);
    EXPECT_FALSE(repaired.gone(kC));
    EXPECT_TRUE(repaired.stale(kC));
  }
}

TEST(Gone, EveryPromiseHoldsUnderLoadWhileHostsDie) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LostArray cluster(seed);
    Random& random = cluster.world.context().random;
    Plan plan = make_plan(seed, {});
    plan.setup = cluster.world.setup();
    Load load(cluster.world, plan);
    const auto kill_some = [&] {
      for (int deaths = 0; deaths < 3; ++deaths) {
        cluster.wait(random.up_to(30s));
        cluster.kill_host(random.below(3));
        cluster.wait(random.up_to(1min));
        ASSERT_TRUE(cluster.start_all());
      }
    };
    load.start();
    cluster.wait(random.up_to(10s));
    cluster.lose(kC);
    cluster.kill_host(kHolder);
    cluster.wait(10s + random.up_to(1min));
    const Result<> declared = cluster.declare_gone(kWitness, kC);
    ASSERT_TRUE(declared) << declared.error();
    kill_some();
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(Gone, OutlastsAMaintenance) {
  LostArray cluster;
  cluster.lose(kC);
  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {.without = DiskSet().set(kC)}).await());
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1min), granted());
}

}  // namespace
}  // namespace tenure::sim
