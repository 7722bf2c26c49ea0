// The simulated disk must be as hostile as the drain assumption allows, and no more.

#include <gmock/gmock.h>

#include "protocol/layout/layout.h"
#include "sim/world/runtime.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SimulatedDisk : public testing::Test {
 protected:
  SimulatedDisk() {
    arrays.emplace_back(context, 0, 2, Layout::scratch().end(), Speed{},
                        disk::Queue(disk::QueuePolicy::kFair, 1));
    for (HostNumber host = 0; host < 2; ++host) {
      hosts.emplace_back(context, host, Clock(Time(1h), 1), arrays);
    }
    wait(10ms);
  }
  ~SimulatedDisk() override { context.timeline.clear(); }

  Array& array() { return arrays[0]; }
  Connection& disk(HostNumber host) { return hosts[host].connections()[0]; }
  uint8_t stored() { return array().storage().read(7, 1)->front(); }

  void wait(Duration length) {
    const Instant end = context.now() + length;
    while (context.timeline.run_next(end)) {
    }
  }
  void write(uint8_t value) {
    disk(0).write(7, std::make_shared<Bytes>(kSectorBytes, value),
                  [this](Result<> result) { answers.push_back(result.has_value()); });
  }
  // One sector for each of the values.
  void write_from(SectorNo first, const Bytes& values) {
    Bytes data;
    for (const uint8_t value : values) data.insert(data.end(), kSectorBytes, value);
    disk(0).write(first, std::make_shared<Bytes>(data), [](const Result<>&) {});
  }
  // The host sends rounds of a drain check, each when the last has been answered.
  void probe(int rounds, Duration pause, HostNumber host = 1) {
    for (int i = 0; i < rounds; ++i) {
      int unanswered = 15;
      for (SectorNo sector = 20; sector < 35; ++sector) {
        disk(host).write(sector, std::make_shared<Bytes>(kSectorBytes, i),
                         [&](const Result<>&) { --unanswered; });
      }
      while (unanswered > 0) wait(1ms);
      wait(pause);
    }
  }

  Context context{1, 2, {.lingering = 1}, {}};
  std::deque<Array> arrays;
  std::deque<Runtime> hosts;
  std::vector<bool> answers;
};

TEST_F(SimulatedDisk, AnAbortedWriteLandsJustBeforeADrainCheckCouldPass) {
  write(1);
  disk(0).abort();
  probe(20, 100ms);
  EXPECT_EQ(stored(), 0);
  probe(1, 0s);
  EXPECT_EQ(stored(), 1);
  EXPECT_THAT(answers, ElementsAre(false));
}

TEST_F(SimulatedDisk, NeitherReadsNorTooFewRoundsEndAWrite) {
  write(1);
  hosts[0].kill();
  for (int i = 0; i < 100; ++i) {
    disk(1).read(0, 1, [](const Result<Buffer>&) {});
    wait(100ms);
  }
  probe(17, 1s);
  EXPECT_EQ(stored(), 0);
  probe(1, 0s);
  EXPECT_EQ(stored(), 1);
}

TEST_F(SimulatedDisk, ItsOwnHostsLighterCheckEndsAWrite) {
  write(1);
  disk(0).abort();
  probe(9, 1s, 0);
  EXPECT_EQ(stored(), 0);
  probe(1, 0s, 0);
  EXPECT_EQ(stored(), 1);
}

// The fair queue serves the other host's rounds ahead of this one's long backlog.
TEST_F(SimulatedDisk, AnAbortedWriteInTheQueueGetsNoHelpAndHasNotEnded) {
  array().slow_down({.iops = 100});
  for (int i = 0; i < 1000; ++i) disk(0).read(0, 1, [](const Result<Buffer>&) {});
  write(1);
  disk(0).abort();
  probe(20, 0s);
  EXPECT_EQ(stored(), 0);
  EXPECT_TRUE(disk(0).has_unended_writes());
  wait(10s);
  EXPECT_EQ(stored(), 1);
  EXPECT_FALSE(disk(0).has_unended_writes());
}

TEST_F(SimulatedDisk, WritesToScratchSectorsMayOverlap) {
  for (const uint8_t value : {1, 2}) {
    disk(0).write(Layout::scratch().first, std::make_shared<Bytes>(kSectorBytes, value),
                  [](const Result<>&) {});
  }
  wait(1s);
  EXPECT_THAT(context.failures, ElementsAre());
}

TEST_F(SimulatedDisk, TheSameSectorsMayBeSentAgainInRequestsOfOtherSizes) {
  write_from(4, {1, 2, 3});
  write_from(4, {1});
  write_from(5, {2, 3, 4});
  write_from(3, {0, 1, 2, 3, 4, 5});
  EXPECT_THAT(context.failures, ElementsAre());
}

TEST_F(SimulatedDisk, OneSectorThatDiffersInAnOverlapFailsTheRun) {
  write_from(4, {1, 2, 3});
  write_from(5, {2, 9, 4});
  EXPECT_THAT(context.failures, ElementsAre(HasSubstr("wrote sector 6 ")));
}

TEST_F(SimulatedDisk, SoDoTheSameBytesAtAnotherPlace) {
  write_from(4, {1, 2});
  write_from(5, {1, 2});
  EXPECT_THAT(context.failures, ElementsAre(HasSubstr("wrote sector 5 ")));
}

TEST_F(SimulatedDisk, ADrainCheckDoesNotEndAWriteThatWasNeverAborted) {
  array().cut(0, Cut::kHoldRequests);
  write(1);
  probe(100, 100ms);
  EXPECT_EQ(stored(), 0);
  array().mend(0, Cut::kHoldRequests);
  wait(10ms);
  EXPECT_EQ(stored(), 1);
  EXPECT_THAT(answers, ElementsAre(true));
}

TEST_F(SimulatedDisk, AnErrorDoesNotEndAWrite) {
  array().cut(0, Cut::kErrorsThatLand);
  write(1);
  wait(2min);
  EXPECT_THAT(answers, ElementsAre(false));
  EXPECT_EQ(stored(), 1);

  write(2);
  EXPECT_THAT(context.failures, ElementsAre(HasSubstr("had not ended")));
}

TEST_F(SimulatedDisk, EachFaultOfOnlyWritesLetsReadsPass) {
  const auto expect_only_reads_to_pass = [&] {
    bool read = false;
    disk(0).write(answers.size(), std::make_shared<Bytes>(kSectorBytes, 1),
                  [this](Result<> result) { answers.push_back(result.has_value()); });
    disk(0).read(0, 1, [&](const Result<Buffer>& result) { read = result.has_value(); });
    wait(1s);
    EXPECT_TRUE(read);
  };
  array().cut(0, Cut::kErrors, Traffic::kWrites);
  expect_only_reads_to_pass();
  array().mend(0, Cut::kErrors, Traffic::kWrites);
  array().stall(Traffic::kWrites);
  expect_only_reads_to_pass();
  array().slow_down({.latency = 10s, .traffic = Traffic::kWrites});
  array().resume(Traffic::kWrites);
  expect_only_reads_to_pass();
  EXPECT_THAT(answers, ElementsAre(false));
  wait(10s);
  EXPECT_THAT(answers, ElementsAre(false, true, true));
}

TEST_F(SimulatedDisk, AHostThatFreezesInMidStepSeesTheClockJumpAndSendsLate) {
  const Time before = hosts[0].now();
  context.traps.set(0, Moment::kWriteSent, 1, [&](auto) { hosts[0].process().freeze(5s); });
  write(1);
  EXPECT_EQ(hosts[0].now(), before + 5s);
  wait(4999ms);
  EXPECT_EQ(stored(), 0);
  wait(10ms);
  EXPECT_EQ(stored(), 1);
}

TEST_F(SimulatedDisk, AHostThatDiesFrozenNeverSends) {
  hosts[0].process().freeze(5s);
  write(1);
  hosts[0].kill();
  probe(100, 100ms);
  EXPECT_EQ(stored(), 0);
}

TEST_F(SimulatedDisk, AWriteWaitsInTheQueueBehindAFloodOfReads) {
  array().slow_down({.iops = 100});
  for (int i = 0; i < 100; ++i) disk(0).read(0, 1, [](const Result<Buffer>&) {});
  write(1);
  wait(1s);
  EXPECT_THAT(answers, ElementsAre());
  EXPECT_NEAR(array().take_io().reads, 100, 1);
  wait(30ms);
  EXPECT_THAT(answers, ElementsAre(true));
}

}  // namespace
}  // namespace tenure::sim
