#include "protocol/io/quorum_read.h"

#include <gtest/gtest.h>

#include "base/test_env.h"
#include "protocol/io/test_disk.h"

namespace tenure {
namespace {

struct QuorumReads : testing::Test {
  QuorumReads() {
    a.reads.takes = b.reads.takes = c.reads.takes = 200us;
    disks.expect(cluster);
    env.run_for(1s);
  }

  void trust(size_t place) { disks[place].standing().pass_audit(true); }
  void start_reading(Range range, From from) {
    ReadOptions options(from);
    options.takes_any_copy = true;
    reading.reset();
    tasks.spawn([](Task<Reading> read, std::optional<Reading>& result) -> Task<> {
      result.emplace(co_await read);
    }(read(disks, range, options), reading));
  }
  void time_every_disk() {
    for (int count = 0; count < 50; ++count) {
      start_reading({table.first}, From::kAll);
      env.run_for(b.reads.takes + 1ms);
    }
  }
  // C comes to vote just after A and B have been asked.
  bool asks_c_for_the_table() {
    const uint32_t before = c.sectors_asked_for;
    trust(0);
    trust(1);
    start_reading(table, From::kMajority);
    trust(2);
    env.run_for(100ms);
    EXPECT_TRUE(reading);
    return c.sectors_asked_for > before;
  }

  const Cluster cluster{1, 3, *Timers::profile("default"), {800}, 1};
  const Range table{cluster.layout.record(1), 800};
  TestEnv env;
  ScriptedDisk a{env.scheduler(), cluster, 0};
  ScriptedDisk b{env.scheduler(), cluster, 1};
  ScriptedDisk c{env.scheduler(), cluster, 2};
  Disks disks{env.scheduler(), {&a, &b, &c}};
  std::optional<Reading> reading;
  Tasks tasks;
};

// B has forgotten a record. That reaches A after A has answered, and a peer then vouches for B.
TEST_F(QuorumReads, UseNoAnswerFromBeforeAVoucher) {
  trust(0);
  start_reading({table.first}, From::kMajority);
  env.run_for(1s);
  ASSERT_FALSE(reading);
  a.every_byte = 1;
  disks[1].standing().take_voucher(true);
  env.run_for(1s);
  EXPECT_EQ(reading.value().copy(0, table.first)[0], 1);
}

TEST_F(QuorumReads, GiveALargeAnswerTimeToCrossAFarLink) {
  b.reads.takes = 3ms;
  time_every_disk();
  EXPECT_FALSE(asks_c_for_the_table());
}

TEST_F(QuorumReads, AskAQuickDiskInThePlaceOfASlowOne) {
  b.reads.takes = 20ms;
  time_every_disk();
  EXPECT_TRUE(asks_c_for_the_table());
}

TEST_F(QuorumReads, DoNotIfItsLastLargeAnswerWasAsSlow) {
  b.reads.takes = c.reads.takes = 20ms;
  start_reading(table, From::kAll);
  env.run_for(200ms);
  c.reads.takes = 200us;
  time_every_disk();
  EXPECT_FALSE(asks_c_for_the_table());
}

TEST_F(QuorumReads, NeedADiskThatHasGoneOutSinceTheyBegan) {
  const Time began = disks.scheduler().now();
  env.run_for(1ms);
  disks.adopt(Step{.term = 1, .out = 0b001});
  EXPECT_FALSE(disks.has_all_in_use(0b110, began));
  EXPECT_FALSE(disks.meets_every_majority(0b100, began));
  EXPECT_TRUE(disks.has_all_in_use(0b110, disks.scheduler().now()));
  EXPECT_TRUE(disks.meets_every_majority(0b100, disks.scheduler().now()));
}

}  // namespace
}  // namespace tenure
