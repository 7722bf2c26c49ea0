#include "lab/machines/far_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace tenure::lab {
namespace {

// The other clock swings between the fastest and the slowest rate, the network is lopsided, and now
// and then it is cut.
TEST(FarClock, TheTrueTimeIsAlwaysWithinTheErrorAndOrderIsKept) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::pair<Duration, Duration>> truths{{50s, 9'000'000s}};  // Ours, theirs.
    double rate = 1;
    const auto pass = [&](Duration most) {
      const Duration time = 20us + Duration(random() % most.count());
      for (int third = 0; third < 3; ++third) {
        if (random() % 40 == 0) rate = random() % 2 == 0 ? 1.0009 : 0.9991;
        const auto [ours, theirs] = truths.back();
        truths.emplace_back(ours + time, theirs + from_seconds(to_seconds(time) * rate));
      }
      return truths.back();
    };
    FarClock clock;
    for (int i = 0; i < 500; ++i) {
      const Duration sent = pass(random() % 100 == 0 ? 9s : 50ms).first;
      const Duration theirs = pass(random() % 50 == 0 ? 9s : 10ms).second;
      ASSERT_TRUE(clock.add(sent, theirs, pass(100us).first));
    }
    pass(9s);

    Duration last = Duration::min();
    for (const auto& [ours, theirs] : truths) {
      const Duration told = clock.to_ours(theirs);
      ASSERT_LE(std::chrono::abs(told - ours), clock.error(told, told) + 2us) << seed;
      ASSERT_LT(std::exchange(last, told), told);
    }
  }
}

TEST(FarClock, QuickRoundTripsGiveATightBoundDespiteSlowOnes) {
  FarClock clock;
  for (Duration t = 0s; t < 20s; t += 100ms) {
    ASSERT_TRUE(clock.add(t, t + 1h + 100us, t + (t % 200ms == 0s ? 40ms : 200us)));
  }
  EXPECT_LT(clock.error(15s, 16s), 300us);
}

TEST(FarClock, AClockThatJumpsIsRefused) {
  FarClock clock;
  ASSERT_TRUE(clock.add(0s, 1h, 1ms));
  EXPECT_FALSE(clock.add(1s, 1h + 1010ms, 1001ms));
}

}  // namespace
}  // namespace tenure::lab
