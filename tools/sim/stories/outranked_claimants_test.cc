// A blind claimant has stopped, and another host's record or verdict stands in for its own.

#include "sim/stories/outranked_claimants.h"

namespace tenure::sim {
namespace {

// T94.
TEST_P(OutrankedClaimants, LetNoGenerationFall) {
  lose([&] { use_a_later_epoch(); });
  cluster.wait(30min);
  const Generation first = cluster.acquire(kRival, "vm", 1min).generation;
  cluster.world.boot(kRival)->stop();
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.up(kRival); }, 5min));
  cluster.world.start(kWitness);
  EXPECT_GT(cluster.acquire(kWitness, "vm", 5min).generation, first);
}

// T95.
TEST_P(OutrankedClaimants, AreDrainedOnceTheirIdIsUsedAgain) {
  lose([&] { judge_the_holder(); });
  die_with_a_held_write();
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  expect_the_lease_only_after_a_drain();
}

TEST_P(OutrankedClaimants, AreDrainedOnceAnotherHostHasSettledTheDispute) {
  lose([&] { judge_the_holder(); });
  cluster.wait(10min);
  die_with_a_held_write();
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(3min);
  expect_the_lease_only_after_a_drain();
}

TEST_P(OutrankedClaimants, BequeathTheirLeasesToTheNextHolderOfTheId) {
  lose([&] { use_a_later_epoch(); });
  die_with_a_held_write();
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  expect_the_lease_only_after_a_drain();
}

// L20.
TEST_P(OutrankedClaimants, AreNotForgottenByARepair) {
  lose([&] { use_a_later_epoch(); });
  die_with_a_held_write();
  cluster.world.start(kHolder, {.host_id = id % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(3min);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  cluster.wait(10min);
  const Result<> repaired = cluster.repair(kHolder, kB);
  EXPECT_THAT(repaired ? "" : repaired.error(), HasSubstr("add --vacated"));
}

// T97.
TEST_P(OutrankedClaimants, KeepTheOffersThatTheyTook) {
  lose([&] { use_a_later_epoch(); });
  const Generation offered = take_an_offer();
  cluster.wait(3min);
  EXPECT_THAT(present(kWitness, offered), has_outcome(Outcome::kOutdated));
}

// The rival has offered a share, and is cut off.
TEST_P(OutrankedClaimants, LeaveNoShareToPresentOrToWriteBeside) {
  lose([&] { use_a_later_epoch(); });
  Ask share{.lease = image_on(kB), .wait = 5min, .shared = true};
  share.presents = cluster.await(cluster.ask(kRival, share)).generation;
  ASSERT_NE(share.presents, 0);
  cluster.clients(kRival).offer(share.lease, [](const auto& ask) { EXPECT_TRUE(ask); });
  cluster.wait(1s);
  cluster.hide(kRival, {kB, kC});
  cluster.world.start(kWitness, {.host_id = id + 1});
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  const Story::Call& writer = cluster.ask(kHolder, share.lease, 10min);
  EXPECT_THAT(cluster.await(cluster.ask(kWitness, share)), has_outcome(Outcome::kOutdated));
  ASSERT_THAT(cluster.await(writer), granted());
  EXPECT_GT(writer.returned, cluster.reset_at(kRival).value_or(kForever));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutrankedClaimants, testing::Range<uint64_t>(1, 13));

// H32. The seed also picks the stray: its epoch may be later, and its generations higher.
class JudgedClaimants : public OutrankedClaimants {
 protected:
  JudgedClaimants() {
    const uint64_t kind = GetParam() % 4;
    lose([&] {
      if (kind == 1) {
        cluster.wait(1h);
        EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
      }
      if (kind >= 2) use_a_later_epoch();
      if (kind != 2) judge_the_holder();
    });
    cluster.wait(10min);
    judge_before_the_stray_shows();
  }
};

TEST_P(JudgedClaimants, AreDrainedByTheirJudge) { expect_a_drain_on(kWitness); }

TEST_P(JudgedClaimants, AreDrainedByANewHost) {
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  expect_a_drain_on(kHolder);
}

TEST_P(JudgedClaimants, AreDrainedOnceTheirIdIsUsedAgain) {
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.kill_daemon(kWitness, 100ms);
  cluster.wait(1s);
  expect_a_drain_on(kWitness);
}

INSTANTIATE_TEST_SUITE_P(Seeds, JudgedClaimants, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace tenure::sim
