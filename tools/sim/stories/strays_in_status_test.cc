// I2. Status from the disks, while they disagree on who has a host ID.

#include "sim/stories/repeated_epochs.h"

namespace tenure::sim {
namespace {

class StraysInStatus : public RepeatedEpochs {
 protected:
  // As `tenure status` gives it on a machine with no daemon.
  Status status_from_the_disks() {
    Runtime& tool = cluster.world.start_tool(kWitness);
    inspect::Observer observer(tool.scheduler(), tool.disks());
    Status status;
    status.problem = "no answer";
    const auto look = [&]() -> Task<> { status = co_await observer.look_until_sure({}); };
    Task<> looking = look();
    tool.process().run([&] { looking.start(); });
    cluster.wait(10s);
    tool.kill();
    return status;
  }

  void expect_the_rivals_lease() {
    const Status status = status_from_the_disks();
    ASSERT_EQ(status.problem, "");
    ASSERT_EQ(status.leases.size(), 1);
    ASSERT_TRUE(status.leases[0].holder);
    EXPECT_EQ(status.leases[0].holder->host_name, cluster.world.boot(kRival)->options().name);
  }

  void expect_a_dead_rival_in_the_way_while_c_is_undrained() {
    cluster.kill_host(kRival);
    cluster.cut({kWitness}, {kC}, Cut::kErrors, kForGood, Traffic::kWrites);
    cluster.world.start(kWitness, {.host_id = id % cluster.layout().host_ids + 1});
    cluster.wait(3min);
    EXPECT_THAT(status_from_the_disks().problem, HasSubstr("disagree on who has ID"));
  }
};

TEST_P(StraysInStatus, ShowTheirLeasesIfTheyRun) {
  lose([&] { judge_the_holder(); });
  expect_the_rivals_lease();
}

TEST_P(StraysInStatus, DoSoUnderALaterEpochToo) {
  lose([&] { use_a_later_epoch(), judge_the_holder(); });
  expect_the_rivals_lease();
}

TEST_P(StraysInStatus, AreOutOfTheWayOnceAHostHasOutwaitedThem) {
  lose([&] { judge_the_holder(); });
  cluster.kill_host(kRival);
  EXPECT_THAT(status_from_the_disks().problem, HasSubstr("disagree on who has ID"));
  cluster.world.start(kWitness, {.host_id = id % cluster.layout().host_ids + 1});
  cluster.wait(3min);
  const Status status = status_from_the_disks();
  EXPECT_EQ(status.problem, "");
  EXPECT_THAT(status.leases, testing::IsEmpty());
}

// The board says that C has drained, but that was for the ID's other holder.
TEST_P(StraysInStatus, StayInTheWayUntilEveryDiskHasDrained) {
  lose([&] { judge_the_holder(); });
  expect_a_dead_rival_in_the_way_while_c_is_undrained();
}

TEST_P(StraysInStatus, AwaitEveryDrainUnderALaterEpochToo) {
  lose([&] { use_a_later_epoch(), judge_the_holder(); });
  expect_a_dead_rival_in_the_way_while_c_is_undrained();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StraysInStatus, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tenure::sim
