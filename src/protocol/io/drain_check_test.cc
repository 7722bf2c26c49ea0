#include "protocol/io/drain_check.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/test_env.h"

namespace tenure {
namespace {

constexpr Time kStart{1h};

struct DrainCheckTest : testing::Test {
  // Sends one round when the check asks for it, or after `pause`.
  void round(Duration takes, std::optional<Duration> pause = std::nullopt) {
    const Time sent = pause ? now + *pause : std::max(now, check.next_round(kStart));
    probes += check.round_size();
    check.passed(check.round_size(), sent, now = sent + takes);
  }
  Duration pass(Duration each_takes, std::optional<Duration> pause = std::nullopt) {
    const Time began = now;
    while (!check.drained_since(kStart)) round(each_takes, pause);
    return now - began;
  }

  DrainCheck check;
  Time now = kStart;
  size_t probes = 0;
};

TEST_F(DrainCheckTest, TakesTheDrainAndNoMoreOnAHealthyDisk) {
  const Duration took = pass(1ms);
  EXPECT_GT(took, kDrain + drift_allowance(kDrain));
  EXPECT_LT(took, kDrain + 10ms);
  EXPECT_LE(probes, 330);
}

TEST_F(DrainCheckTest, TakesEightRoundsOnASlowDisk) { EXPECT_EQ(pass(2s), 16s); }

TEST_F(DrainCheckTest, ForFewWritesNeedsOnlyItsScore) {
  check = DrainCheck(kDrain, Backlog::kFew);
  EXPECT_EQ(pass(2s), 20s);
  for (check = DrainCheck(kDrain, Backlog::kFew), probes = 0; !check.drained_since(kStart);
       ++probes, now += 1s) {
    check.passed(1, now, now + 1s);
  }
  EXPECT_EQ(probes, DrainCheck::kFewWrites);
}

TEST_F(DrainCheckTest, LastsAsLongAsTheClustersDrain) {
  check = DrainCheck(30s);
  EXPECT_GT(pass(1ms), 30s);
  EXPECT_LT(now, kStart + 31s);
}

TEST_F(DrainCheckTest, QuickRoundsDoNotMakeUpForTime) { EXPECT_GT(pass(1ms, 10ms), kDrain); }

TEST_F(DrainCheckTest, CountsOnlyRoundsSentAfterTheEvent) {
  pass(1ms);
  EXPECT_FALSE(check.drained_since(kStart + 1us));
}

TEST_F(DrainCheckTest, DoesNotCountAStallAsTimeServed) {
  round(1ms);
  round(25s);
  EXPECT_GT(pass(1ms, 10ms), kDrain);
}

TEST_F(DrainCheckTest, NorOneRoundThatIsSlowButNoStall) {
  round(100ms);
  round(3s);
  EXPECT_GT(pass(100ms, 10ms), kDrain);
}

TEST_F(DrainCheckTest, StartsAfreshAfterAStall) {
  round(1ms);
  round(25s);
  EXPECT_LT(pass(100us), kDrain + 300ms);
  EXPECT_LE(probes, 400);
}

TEST_F(DrainCheckTest, DoesNotCountALongPause) {
  round(1ms);
  round(1ms, 1min);
  EXPECT_GT(pass(1ms, 10ms), kDrain - 300ms);
}

TEST_F(DrainCheckTest, AnErrorEarnsNothingAndRestartsNothing) {
  check = DrainCheck(kDrain, Backlog::kOneSession);
  for (int rounds = 0; rounds < 8; ++rounds) round(1ms);
  check.failed();
  now += 1min;
  const Duration rest = pass(1ms);
  EXPECT_GT(rest, 400ms);
  EXPECT_LT(rest, 1s);
}

TEST_F(DrainCheckTest, ANewConnectionStartsAgain) {
  for (int rounds = 0; rounds < 9; ++rounds) round(1ms);
  check.restart();
  EXPECT_GT(pass(1ms), kDrain);
}

TEST_F(DrainCheckTest, SmallRoundsStillAddUpToAllTheProbes) {
  while (!check.drained_since(kStart)) {
    for (int failures = 0; failures < 3; ++failures) check.failed();
    round(100ms);
  }
  EXPECT_GE(probes, 257);
}

TEST_F(DrainCheckTest, NeitherAnErrorNorANewConnectionUndoesAPass) {
  pass(1ms);
  check.failed();
  check.restart();
  EXPECT_TRUE(check.drained_since(kStart));
}

// The rounds come as they please. What is demanded of them is worked out apart from the check.
TEST(DrainCheck, PassesOnlyOnceTheDiskHasReallyServedEnough) {
  std::mt19937_64 random(1);
  const auto up_to = [&](Duration most) { return Duration(random() % (most.count() + 1)); };
  for (int trial = 0; trial < 3000; ++trial) {
    DrainCheck check;
    const Time abandoned = kStart + up_to(3s);
    const Duration scale = 1ms + up_to(trial % 2 == 0 ? 30ms : 600ms);
    size_t probes = 0;
    int rounds = 0;
    Duration served{};  // From the first answer to the last sending.
    Duration last_round{};
    for (Time now = kStart; !check.drained_since(abandoned);) {
      const Duration pause = up_to(random() % 30 == 0 ? 10s : scale);
      const Time sent = now + pause;
      now = sent + up_to(scale);
      const size_t size = 1 + random() % check.round_size();
      if (random() % 20 == 0) {
        check.failed();
        continue;
      }
      check.passed(size, sent, now);
      if (sent < abandoned) continue;
      if (rounds > 0) served += last_round + std::min<Duration>(pause, 250ms);
      last_round = rounds++ > 0 ? now - sent : 0us;
      probes += size;
    }
    ASSERT_GE(probes, 257) << "trial " << trial;
    ASSERT_GE(rounds, 8) << "trial " << trial;
    ASSERT_GE(served, 2002ms) << "trial " << trial;
  }
}

// The queue stays full, and serves any of its requests next. An abandoned write is one of them.
TEST(DrainCheck, OutlastsAnAbandonedWriteInAQueueServedAtRandom) {
  constexpr uint64_t kQueued = 200;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    DrainCheck check;
    Time now = kStart;
    bool abandoned = true;
    while (abandoned && !check.drained_since(kStart)) {
      const Time sent = now;
      for (uint64_t left = check.round_size(); left > 0; now += 5ms) {
        const uint64_t served = random() % kQueued;
        if (served == kQueued - 1) abandoned = false;
        if (served < left) --left;
      }
      check.passed(check.round_size(), sent, now);
    }
    ASSERT_FALSE(abandoned) << "trial " << trial;
  }
}

// In each turn the array serves one request of each host that has any. The checker's come first.
TEST(DrainCheck, OutlastsTwoSessionsOfWritesInAQueueThatServesHostsByTurns) {
  for (const Duration turn : {Duration(1ms), Duration(10ms), Duration(100ms), Duration(1s)}) {
    DrainCheck check;
    int abandoned = 256;
    for (Time now = kStart; !check.drained_since(kStart);) {
      for (const Time next = check.next_round(kStart); now < next; now += turn) --abandoned;
      const auto probes = static_cast<int>(check.round_size());
      check.passed(probes, now, now + probes * turn);
      abandoned -= check.drained_since(kStart) ? probes - 1 : probes;
      now += probes * turn;
    }
    EXPECT_LE(abandoned, 0) << to_seconds(turn);
  }
}

// As for two NVMe controllers on a host with 64 processors, with rounds that a slow disk has cut.
TEST(DrainCheck, CountsEveryProbeOfAVeryLongCheck) {
  constexpr size_t kWrites = 2 * 64 * 127;
  DrainCheck check(kDrain, Backlog::kAHosts, kWrites);
  size_t probes = 0;
  for (Time now = kStart; !check.drained_since(kStart); now += 10ms, probes += 8) {
    ASSERT_LE(probes, kWrites);
    check.passed(8, now, now + 10ms);
  }
  EXPECT_GT(probes, kWrites);
}

// The array works for a while, stalls, and so on. It may hold a write back for `drain` of its work.
TEST(DrainCheck, CountsOnlyTheTimeInWhichAnArrayThatKeepsStallingWorks) {
  for (const Duration works : {50ms, 100ms, 500ms, 1500ms}) {
    for (const Duration stalls : {1s, 3s, 30s}) {
      for (Duration phase{}; phase < works + stalls; phase += (works + stalls) / 7) {
        const auto worked_by = [&](Time time) {
          const Duration since = time - kStart + phase;
          return since / (works + stalls) * works + std::min(since % (works + stalls), works);
        };
        DrainCheck check;
        Time now = kStart;
        while (!check.drained_since(kStart)) {
          const Time sent = std::max(now, check.next_round(kStart));
          for (now = sent; worked_by(now) - worked_by(sent) < 1ms;) now += 1ms;
          check.passed(check.round_size(), sent, now);
          ASSERT_LT(worked_by(now) - worked_by(kStart), 4 * kDrain) << "it never passes";
        }
        EXPECT_GE(to_seconds(worked_by(now) - worked_by(kStart)), to_seconds(kDrain))
            << to_seconds(works) << " s in every " << to_seconds(works + stalls);
      }
    }
  }
}

// The array works for 40 ms in every 1.75 s. A check that gives way sends a round every 3.5 s, so
// each meets the same phase of a stall, and may see only its end.
TEST(DrainCheck, ThatRestsCountsNoStallThatBeganInItsPause) {
  constexpr Duration kPeriod = 1750ms;
  constexpr Duration kWorks = 40ms;
  const auto worked_by = [&](Time time) {
    return (time - kStart) / kPeriod * kWorks + std::min((time - kStart) % kPeriod, kWorks);
  };
  for (Duration phase{}; phase < kPeriod; phase += 25ms) {
    DrainCheck check;
    Time now = kStart + phase;
    for (Time turn = now; worked_by(turn) < kDrain - 2 * kWorks; turn += 2 * kPeriod) {
      now = turn;
      do {
        const Time sent = now;
        while (worked_by(now) - worked_by(sent) < 100us) now += 100us;
        check.passed(sent == turn ? check.round_size() : 1, sent, now);
      } while (check.needs_a_sequel());
    }
    EXPECT_FALSE(check.drained_since(kStart)) << to_seconds(phase);
  }
}

TEST(Probes, AreNeverNeighboursOrAlike) {
  TestEnv env;
  Scheduler& scheduler = env.scheduler();
  for (const Range scratch : {Layout::scratch(), Range{100, Layout::kBells}}) {
    SectorNo last = 0;
    std::set<Bytes> contents;
    for (const Extent& probe :
         make_probes(scheduler, scratch, std::min<size_t>(33, scratch.count / 4))) {
      EXPECT_TRUE(scratch.contains(probe.first));
      EXPECT_GT(probe.first, std::exchange(last, probe.first) + 1);
      EXPECT_TRUE(contents.insert(*probe.data).second);
    }
  }
}

}  // namespace
}  // namespace tenure
