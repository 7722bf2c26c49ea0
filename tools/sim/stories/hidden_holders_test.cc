// One silent rollback erases a grant, and its holder dies with a write in an array's queue.

#include "sim/stories/hidden_holders.h"

namespace tenure::sim {
namespace {

using testing::Not;

const std::array kGroupings{Grouping(), kTinyGroups};

// K704
TEST(HiddenHolders, AreDrainedForThoughTheirIdHasAnHeir) {
  for (const Grouping grouping : kGroupings) {
    for (const bool heir_leaves : {false, true}) {
      ErasedUnderLeave cluster(grouping);
      cluster.wait(1min);
      cluster.world.start(kHolder, {.host_id = cluster.holders_id});
      ASSERT_TRUE(cluster.joins(kHolder));
      cluster.wait(10s);
      if (heir_leaves) cluster.world.boot(kHolder)->stop();
      cluster.wait(2min);
      cluster.expect_a_grant_only_after_the_stall(heir_leaves ? kRival : kHolder);
    }
  }
}

// K705
TEST(HiddenHolders, AreDrainedForAfterTheirArrayIsVotedOut) {
  for (const Grouping grouping : kGroupings) {
    for (const HostNumber asker : {kRival, kHolder}) {
      ErasedUnderLeave cluster(grouping);
      cluster.wait(8s);
      ASSERT_TRUE(cluster.remove_disk(kRival, kA));
      cluster.world.start(kHolder, {.host_id = cluster.unused_id()});
      ASSERT_TRUE(cluster.joins(kHolder));
      cluster.expect_a_grant_only_after_the_stall(asker);
    }
  }
}

// K706. With the image on B, no drain is in the way.
TEST(HiddenHolders, MayHaveTakenAnOffer) {
  for (const Grouping grouping : kGroupings) {
    for (const DiskNumber image : {kA, kB}) {
      ErasedUnderLeave cluster(grouping, true, image);
      const Ask back{.lease = cluster.lease, .wait = 2min, .presents = cluster.offered};
      EXPECT_THAT(cluster.await(cluster.ask(kRival, back)), Not(granted()));
      cluster.wait(ErasedUnderLeave::kStall);
      EXPECT_THAT(cluster.await(cluster.ask(kRival, back)), has_outcome(Outcome::kOutdated));
    }
  }
}

// A402. An heir would write over the only entry that says that the offer was taken.
TEST(HiddenHolders, KeepAnOfferTakenThoughAHostWantsTheirId) {
  ErasedUnderLeave cluster({}, true);
  cluster.wait(1min);
  cluster.world.start(kHolder, {.host_id = cluster.holders_id});
  cluster.wait(ErasedUnderLeave::kStall);
  EXPECT_TRUE(cluster.joins(kHolder));
  const Ask back{.lease = cluster.lease, .wait = 2min, .presents = cluster.offered};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, back)), Not(granted()));
}

// A414. The dead host's own entry says where that image is.
TEST(HiddenHolders, HoldUpNoTakerOfAnImageThatIsKnownToBeElsewhere) {
  UnwatchedDeath cluster;
  EXPECT_THAT(cluster.acquire_unmapped(kRival), Not(granted()));
  const Ask unmapped{.lease = image_on(kB), .wait = 20s, .names_disk = false};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, unmapped)), granted());
}

// The image may have gained that disk since the entry, under a holder that is hidden.
TEST(HiddenHolders, AreDrainedForOnEachDiskThatATakerNames) {
  UnwatchedDeath cluster;
  const Ask grown{.lease = image_on(kB), .wait = 20s, .more_disks = DiskSet().set(kC)};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, grown)), Not(granted()));
}

// A401. The first reader's image is elsewhere.
TEST(HiddenHolders, AreDrainedForByAReaderThatJoinsItsHostsShare) {
  ErasedUnderLeave cluster({});
  cluster.wait(90s);
  const Ask first{.lease = cluster.lease, .wait = 10s, .election = true, .shared = true};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, first)), granted());
  const Ask second{.lease = cluster.lease, .wait = 1min, .shared = true};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, second)), Not(granted()));
}

TEST(HiddenHolders, HoldUpNoImageOnAnotherArray) {
  ErasedUnderLeave cluster({});
  cluster.wait(90s);
  const Instant asked = cluster.now();
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB)), granted());
  EXPECT_LT(cluster.now() - asked, 50ms);
}

// The holder reaches A and B, and the witness A and C. The witness is frozen while the holder is
// granted its lease, and A goes back as far. B stalls with the holder's write.
class ErasedInAGap : public Stage {
 public:
  ErasedInAGap() : Stage({.hostility = kHostile, .ids = 8}) {
    wait(2min);
    world.boot(kRival)->stop();
    hide(kWitness, {kB});
    wait(10s);
    hide(kHolder, {kC});
    wait(1min);
    EXPECT_THAT(acquire(kHolder, "first", 1min), granted());
    freeze(kWitness, Part::kDaemon, 4s);
    const Storage old = contents(kA);
    EXPECT_THAT(acquire(kHolder, image_on(kB), 1min), granted());
    stall({kB}, kForGood);
    roll_back_unseen(kA, old);
    kill_host(kHolder);
  }
};

// K703
TEST(HiddenHolders, AreDrainedForByAHostThatBootsLongAfterwards) {
  for (const Duration later : {5s, 150s, 1200s}) {
    ErasedInAGap cluster;
    cluster.wait(later);
    cluster.world.start(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 3min), Not(granted()));
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 10s), granted());
  }
}

TEST(HiddenHolders, AreDrainedForAfterALaterGapOrARestart) {
  for (const bool restarts : {false, true}) {
    ErasedInAGap cluster;
    cluster.wait(10min);
    restarts ? cluster.kill_daemon(kWitness, 100ms) : cluster.freeze(kWitness, Part::kDaemon, 5s);
    cluster.wait(10s);
    EXPECT_THAT(cluster.acquire(kWitness, image_on(kB), 3min), Not(granted()));
  }
}

// The judge reads the claim on B, which then stalls before it has drained. A has lost the claim.
TEST(HiddenHolders, AreDrainedForByHostsThatLackTheDiskOnWhichTheirJudgeSawThem) {
  for (const bool has_an_heir : {false, true}) {
    constexpr HostNumber kHeir = 3;
    Stage cluster({.hosts = 4, .hostility = kHostile});
    cluster.world.boot(kHeir)->stop();
    cluster.wait(2min);
    if (has_an_heir) cluster.world.start(kHeir, {.host_id = cluster.id_of(kHolder)});
    cluster.wait(20s);
    cluster.hide(kHeir, {kB});
    cluster.hide(kWitness, {kA});
    cluster.hide(kRival, {kB});
    cluster.wait(10s);
    cluster.hide(kHolder, {kC});
    cluster.wait(1min);
    ASSERT_THAT(cluster.acquire(kHolder, "first", 1min), granted());
    cluster.freeze(kRival, Part::kDaemon, 4s);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB), 1min), granted());
    cluster.roll_back_unseen(kA, old);
    cluster.kill_host(kHolder);
    // The witness is to be the judge.
    cluster.wait(1min);
    for (const HostNumber host : {kRival, kHeir}) cluster.freeze(host, Part::kDaemon, 20s);
    auto& reached = cluster.world.context().reached;
    reached.erase("roster: retired a silent host");
    ASSERT_TRUE(cluster.world.run_until(
        [&] { return reached.contains("roster: retired a silent host"); }, 2min));
    cluster.world.boot(kWitness)->stop();
    cluster.wait(100ms);
    cluster.stall({kB}, kForGood);
    cluster.wait(2min);
    ASSERT_EQ(cluster.up(kHeir) && cluster.id_of(kHeir), has_an_heir);
    EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 3min), Not(granted())) << has_an_heir;
  }
}

// A lease that names no disk would wait for the dead array, if there were any doubt.
TEST(HiddenHolders, AreNotSuspectedIfAJudgeWasWatching) {
  for (const Grouping grouping : kGroupings) {
    Stage cluster({.grouping = grouping, .ids = 8});
    cluster.wait(2min);
    const HostId id = *cluster.id_of(kHolder);
    cluster.kill_disk(kC);
    cluster.kill_host(kHolder);
    cluster.wait(20min);
    cluster.stall({kA, kB}, 15s);
    cluster.wait(1min);
    cluster.world.start(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
    for (const HostNumber host : {kHolder, kRival}) {
      const Ask unmapped{.lease = std::to_string(host), .wait = 10s, .names_disk = false};
      EXPECT_THAT(cluster.await(cluster.ask(host, unmapped)), granted());
    }
  }
}

// A411
TEST(HiddenHolders, OfAnOlderReleaseAreNotDrainedForOnADiskThatTheyHadLost) {
  UnwatchedDeath cluster;
  EXPECT_THAT(cluster.acquire_unmapped(kRival), Not(granted()));
  cluster.age_the_dead_hosts_pulses();
  cluster.kill_daemon(kRival, 100ms);
  cluster.wait(10s);
  EXPECT_THAT(cluster.acquire_unmapped(kRival), granted());
}

// A412
TEST(HiddenHolders, BarNoLaterOfferThoughItsPresenterHasRestarted) {
  for (const bool has_an_heir : {false, true}) {
    for (const HostNumber presenter : {kHolder, kRival}) {
      UnwatchedDeath cluster;
      if (has_an_heir) cluster.world.start(kWitness, {.host_id = cluster.id});
      cluster.wait(30s);
      const std::string lease = image_on(kA);
      const Generation given = cluster.acquire(kHolder, lease, 10s).generation;
      cluster.clients(kHolder).offer(lease, [](const auto& ask) { EXPECT_TRUE(ask); });
      cluster.wait(1s);
      cluster.kill_daemon(presenter, 100ms);
      cluster.wait(10s);
      const Ask ask{.lease = lease, .wait = 1min, .presents = given};
      EXPECT_THAT(cluster.await(cluster.ask(presenter, ask)), granted());
    }
  }
}

// K701. One failed write keeps the holder's claims off B for as long as a drain check takes, while
// its pulses still go there. C is far, so the rival's ballots would use only A and B.
TEST(Leave, EndsWhileAHostsClaimsMissADiskThatItNeeds) {
  Timers timers = kDefaultTimers;
  timers.drain = 30s;
  Stage cluster({.hosts = 2, .timers = timers, .hostility = kHostile});
  cluster.slow({kC}, {.latency = 100ms}, kForGood);
  cluster.wait(2min);
  const auto waits_for_c = [&](const std::string& lease) {
    const Instant asked = cluster.now();
    EXPECT_THAT(cluster.acquire(kRival, lease), granted());
    return cluster.now() - asked >= 100ms;
  };
  ASSERT_FALSE(waits_for_c("before"));
  cluster.wait_for_renewal(kHolder);
  cluster.wait(200ms);
  cluster.cut({kHolder}, {kB}, Cut::kErrors, 150ms, Traffic::kWrites);
  cluster.ask(kHolder, "other", 30s);
  cluster.wait(3s);
  const Storage old = cluster.contents(kA);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  EXPECT_TRUE(waits_for_c("after"));
  cluster.roll_back_unseen(kA, old);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA)), Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
