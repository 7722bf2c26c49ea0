#include "protocol/io/link.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/test_env.h"
#include "protocol/io/test_disk.h"

namespace tenure {
namespace {

using testing::HasSubstr;
using testing::Optional;

const Cluster kCluster{1, 1, *Timers::profile("default"), {1}, 1};
const Range kRecord{kCluster.layout.record(1)};
const Range kArea{kCluster.layout.area(1)};

MATCHER_P2(says, text, disables, "") {
  *result_listener << arg.text << (arg.disables ? ", which disables it" : "");
  return testing::Matches(HasSubstr(text))(arg.text) && arg.disables == disables;
}

struct LinkTest : testing::Test {
  LinkTest() {
    link.expect(kCluster);
    env.run_for(10ms);
  }

  // Starts a write, whose outcome is unset until it ends.
  const std::optional<bool>& write(Range range) {
    tasks.spawn([](Task<bool> write, std::optional<bool>& outcome) -> Task<> {
      outcome = co_await write;
    }(link.write({{range.first, std::make_shared<const Bytes>(range.count * kSectorBytes)}},
                                                                   Lane::kBallot),
                                                                   outcomes.emplace_back()));
    return outcomes.back();
  }
  const Buffer& read(Range range) {
    tasks.spawn([](Task<Buffer> read, Buffer& data) -> Task<> {
      data = co_await read;
    }(link.read(range, Lane::kBallot), buffers.emplace_back()));
    return buffers.back();
  }
  // Those of the range's sectors that a read gives up on.
  std::vector<SectorNo> skipped(Range range) {
    const Buffer& data = read(range);
    env.run_for(1s);
    std::vector<SectorNo> sectors;
    for (uint32_t i = 0; i < range.count; ++i) {
      if (!data || !is_blank(sector_at(*data, i))) sectors.push_back(range.first + i);
    }
    return sectors;
  }

  TestEnv env;
  Signal changed{env.scheduler()};
  ScriptedDisk disk{env.scheduler(), kCluster};
  Link link{env.scheduler(), disk, 0, changed};
  std::deque<std::optional<bool>> outcomes;
  std::deque<Buffer> buffers;
  Tasks tasks;
};

TEST_F(LinkTest, FreesItsLastPulseSlotsAheadOfABacklogOfBallots) {
  disk.reads.takes = disk.writes.takes = 500ms;
  for (int count = 0; count < 20000; ++count) read(kRecord);
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
    link.assume_unended({kCluster.layout.pulse(1, slot)});
  env.run_for(20s);
  ASSERT_EQ(buffers.back(), nullptr);
  EXPECT_TRUE(link.has_ended({kCluster.layout.pulse(1, 0)}));
}

// The aborted write has not yet failed, so no drain check is due for it, but it may still land.
TEST_F(LinkTest, SendsNoWriteToASectorDuringItsAbort) {
  write(kRecord);
  link.abort();
  EXPECT_EQ(write(kRecord), false);
  EXPECT_EQ(disk.written.size(), 1);
}

TEST_F(LinkTest, ADrainCheckBeginsOnlyOnceTheKernelHasReturnedTheLastDaemonsWrites) {
  disk.orphans = true;
  Link successor(env.scheduler(), disk, 0, changed);
  successor.expect(kCluster);
  successor.assume_unended(kRecord);
  env.run_for(60s);
  EXPECT_FALSE(successor.may_write(kRecord));
  EXPECT_TRUE(successor.may_write(kArea));
  EXPECT_TRUE(successor.is_writing());

  disk.orphans = false;
  env.run_for(kDrain);
  EXPECT_FALSE(successor.may_write(kRecord));
  env.run_for(kDrain);
  EXPECT_TRUE(successor.may_write(kRecord));
  EXPECT_FALSE(successor.is_writing());
}

TEST_F(LinkTest, AFailedWriteHoldsUpOnlyItsOwnSectorsUntilTheDiskHasDrained) {
  disk.writes.fails = true;
  write(kRecord);
  disk.writes.fails = false;
  env.run_for(kDrain);
  EXPECT_EQ(disk.aborts, 1);
  EXPECT_FALSE(link.may_write(kRecord));
  EXPECT_TRUE(link.may_write(kArea));
  env.run_for(500ms);
  EXPECT_TRUE(link.may_write(kRecord));
}

// The disk is slow, so the rounds are small, and a score needs few probes.
TEST_F(LinkTest, ProbesLeastForAPulseAndMostForAnotherHost) {
  const auto probes_until = [&](const auto& done) {
    disk.writes = {.takes = 1s};
    disk.written.clear();
    while (!done()) env.run_for(10ms);
    return disk.written.size();
  };
  const Range slot{kCluster.layout.pulse(1, 0)};
  disk.writes = {.takes = 1s, .fails = true};
  link.send_pulse({slot.first, std::make_shared<const Bytes>(kSectorBytes)}, [](bool) {});
  EXPECT_LT(probes_until([&] { return link.has_ended(slot); }), 60);

  disk.writes.fails = true;
  write(kRecord);
  env.run_for(10ms);
  EXPECT_GT(probes_until([&] { return link.has_ended(kRecord); }), 128);

  const Time died = env.now();
  link.drain_since(died);
  EXPECT_GT(probes_until([&] { return link.drained_since(died); }), 256);
}

TEST_F(LinkTest, ADiskThatServesOnlyReadsNeverDrains) {
  const Time now = env.now();
  disk.writes.takes = ScriptedDisk::kLost;
  link.drain_since(now);
  env.run_for(5min);
  EXPECT_FALSE(link.drained_since(now));
}

TEST_F(LinkTest, DoesNotAbortWritesThatAreOnlySlowerThanReads) {
  disk.writes.takes = 2500ms;
  const std::optional<bool>& outcome = write(kRecord);
  env.run_for(10s);
  EXPECT_EQ(outcome, true);
  EXPECT_EQ(disk.aborts, 0);
}

TEST_F(LinkTest, GivesUpOnAWriteThatOthersKeepOvertaking) {
  disk.writes.takes = ScriptedDisk::kLost;
  const std::optional<bool>& outcome = write(kRecord);
  disk.writes.takes = 1ms;
  env.run_for(2s);
  EXPECT_EQ(outcome, false);
}

TEST_F(LinkTest, AWriteThatIsStillQueuedIsNeverSentOnceDropped) {
  env.run_for(1s);
  disk.reads.takes = 100ms;
  for (int reads = 0; reads < 10; ++reads) read(kArea);
  const std::optional<bool>& outcome = write(kRecord);
  ASSERT_TRUE(link.is_writing());
  link.drop_queued_writes();
  EXPECT_FALSE(link.is_writing());
  env.run_for(10s);
  EXPECT_EQ(outcome, false);
  EXPECT_THAT(disk.written, testing::IsEmpty());
}

TEST_F(LinkTest, TellsOfWritesThatFailUntilOneSucceeds) {
  disk.writes.fails = true;
  write(kRecord);
  env.run_for(1min);
  EXPECT_EQ(link.trouble(), std::nullopt);
  EXPECT_THAT(link.fault(), Optional(says("writes fail", true)));
  disk.writes.fails = false;
  disk.written.clear();
  write(kArea);
  env.run_for(10ms);
  ASSERT_THAT(disk.written, testing::ElementsAre(kArea.first));
  EXPECT_THAT(link.fault(), Optional(says("a write failed", false)));
  env.run_for(2s);  // The probes failed too.
  EXPECT_EQ(link.fault(), std::nullopt);
}

TEST_F(LinkTest, TellsOfAFailedWriteUntilItsOwnSectorIsWritten) {
  disk.writes.fails = true;
  write(kRecord);
  disk.writes.fails = false;
  env.run_for(5s);
  write(kArea);
  env.run_for(5s);
  EXPECT_THAT(link.fault(), Optional(says("a write failed", false)));
  write(kRecord);
  env.run_for(10ms);
  EXPECT_EQ(link.fault(), std::nullopt);
}

TEST_F(LinkTest, TellsOfWritesThatHangWhileReadsPass) {
  disk.writes.takes = ScriptedDisk::kLost;
  write(kRecord);
  for (int seconds = 0; seconds < 120; ++seconds) {
    read(kArea);
    env.run_for(1s);
    if (seconds >= 5) ASSERT_NE(link.fault(), std::nullopt) << seconds;
  }
}

TEST_F(LinkTest, TellsOfSectorsThatCannotBeReadUntilTheyCan) {
  disk.unreadable = kRecord;
  read(kRecord);
  env.run_for(1min);
  read(kArea);
  env.run_for(1s);
  EXPECT_THAT(link.fault(), Optional(says("cannot be read", false)));
  disk.unreadable = {0, 0};
  env.run_for(5s);
  EXPECT_EQ(link.fault(), std::nullopt);
}

TEST_F(LinkTest, ReadsRoundUnreadableSectors) {
  const Range area{kArea.first, 100};
  for (const SectorNo first : {area.first, area.first + 37, area.end() - 2}) {
    disk.unreadable = {first, 2};
    read(area);
    env.run_for(10s);
    EXPECT_THAT(skipped(area), testing::ElementsAre(first, first + 1));
    EXPECT_THAT(link.fault(), Optional(says("and 1 more cannot be read", false)));
    EXPECT_NE(skipped({first}).size(), 0);
    EXPECT_NE(buffers.back(), nullptr);
  }
}

TEST_F(LinkTest, TakesNoSectorForUnreadableWhileEveryReadFails) {
  for (int blips = 0; blips < 200; ++blips) {
    disk.reads.fails = true;
    read(kArea);
    env.run_for(1ms + env.scheduler().random_up_to(blips % 2 == 0 ? 3ms : 1s));
    disk.reads.fails = false;
    env.run_for(2ms);
    ASSERT_THAT(link.fault(), testing::Not(Optional(says("sector ", false))));
  }
}

TEST_F(LinkTest, CannotUseADiskWithTooManyUnreadableSectors) {
  disk.unreadable = {kArea.first, 100};
  read(disk.unreadable);
  env.run_for(10s);
  EXPECT_THAT(link.fault(), Optional(says("cannot be read", true)));
  disk.unreadable = {0, 0};
  env.run_for(5s);
  EXPECT_EQ(link.fault(), std::nullopt);
}

TEST_F(LinkTest, TellsOfLongReadsThatFailWhileShortOnesPass) {
  disk.longest_read = 8;
  read({kArea.first, 16});
  for (int seconds = 0; seconds < 120; ++seconds) {
    env.run_for(1s);
    read(kRecord);
    ASSERT_THAT(link.fault(), Optional(says("cannot be read", true))) << seconds;
  }
}

// A pulse would have to wait behind both.
TEST_F(LinkTest, GivesTheRoomOfARoundOfProbesToNoOtherWrite) {
  const auto write_urgently = [this](SectorNo first, size_t count) {
    std::vector<Extent> extents(count, {first, std::make_shared<const Bytes>(kSectorBytes)});
    for (Extent& extent : extents) extent.first = first++;
    tasks.spawn([](Task<bool> write) -> Task<> {
      co_await write;
    }(link.write(std::move(extents), Lane::kUrgent)));
  };
  disk.reads.takes = disk.writes.takes = 2s;
  env.run_for(1s);
  // Both wait for a request that has the whole window.
  link.queue().sent(Lane::kUrgent, 256);
  link.drain_since(env.scheduler().now(), Lane::kUrgent);
  env.run_for(1ms);
  write_urgently(kArea.first, 32);
  ASSERT_EQ(disk.written.size(), 0);

  link.queue().ended(Lane::kUrgent, 256);
  env.run_for(1ms);
  ASSERT_GT(disk.written.size(), 16);
  EXPECT_THAT(disk.written, testing::Each(testing::Lt(Layout::scratch().end())));
}

TEST_F(LinkTest, LetsAPulseGoBeforeAWideRoundOnASlowDisksNewSession) {
  disk.reads.takes = disk.writes.takes = 400ms;
  read(kRecord);
  env.run_for(1s);
  link.expect(kCluster);
  link.drain_since(env.scheduler().now(), Lane::kUrgent);
  env.run_for(10us);
  const SectorNo slot = kCluster.layout.pulse(1, 0);
  link.send_pulse({slot, std::make_shared<const Bytes>(kSectorBytes)}, [](bool) {});
  env.run_for(100ms);
  ASSERT_GT(disk.written.size(), 17);
  EXPECT_EQ(disk.written.front(), slot);
}

TEST_F(LinkTest, TellsOfADiskThatFailsNowAndThen) {
  for (int bouts = 0; bouts < 3; ++bouts) {
    EXPECT_EQ(link.fault(), std::nullopt);
    disk.reads.fails = true;
    read(kArea);
    disk.reads.fails = false;
    env.run_for(20s);
  }
  EXPECT_THAT(link.fault(), Optional(says("now and then", false)));
  env.run_for(kCluster.timers.fence);
  EXPECT_EQ(link.fault(), std::nullopt);
}

TEST_F(LinkTest, FindsThatWritesFailWithNothingToWrite) {
  disk.writes.fails = true;
  env.run_for(kCluster.timers.fence);
  EXPECT_THAT(link.fault(), Optional(says("writes fail", true)));
  disk.writes.fails = false;
  env.run_for(kCluster.timers.fence);
  EXPECT_EQ(link.fault(), std::nullopt);
}

TEST_F(LinkTest, AnAbortedReadKeepsItsRoomOnASlowDiskUntilALaterRequestIsAnswered) {
  const Range large{kArea.first, 1000};
  disk.reads.takes = 1s;
  read(kRecord);
  env.run_for(2s);
  read(large);
  env.run_for(10ms);
  disk.writes.fails = true;
  link.send_pulse({kCluster.layout.pulse(1, 0), std::make_shared<const Bytes>(kSectorBytes)},
                  [](bool) {});
  env.run_for(10ms);
  ASSERT_EQ(disk.aborts, 1);
  disk.writes = disk.reads;

  disk.sectors_asked_for = 0;
  read(large);
  env.run_for(900ms);
  EXPECT_EQ(disk.sectors_asked_for, 0);
  env.run_for(200ms);
  EXPECT_GE(disk.sectors_asked_for, 32);
}

}  // namespace
}  // namespace tenure
