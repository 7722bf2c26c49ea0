#include "protocol/storage/drain_check.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/timers.h"

namespace tenure {
namespace {

constexpr Time kStart{1h};

// Probes every 100 ms, from `from` to `to` inclusive. Each takes 1 ms.
void probe(DrainCheck& check, Duration from, Duration to) {
  for (; from <= to; from += 100ms) check.answered(kStart + from, kStart + from + 1ms);
}

TEST(DrainCheck, PassesAsSoonAsItSaysAndNoSooner) {
  DrainCheck check;
  EXPECT_EQ(check.completes_at(kStart), kNever);
  probe(check, 0s, 1900ms);
  const Time due = check.completes_at(kStart);
  EXPECT_LT(due, kStart + kDrain + 10ms);

  check.answered(due - 1us, due);
  EXPECT_FALSE(check.drained_since(kStart));
  check.answered(due, due + 1ms);
  EXPECT_TRUE(check.drained_since(kStart));
  EXPECT_FALSE(check.drained_since(kStart + 1us));
}

TEST(DrainCheck, AFailureRestartsItAndUndoesNoEarlierPass) {
  DrainCheck check;
  probe(check, 0s, 3s);
  check.failed();
  probe(check, 3100ms, 5100ms);
  EXPECT_TRUE(check.drained_since(kStart));
  EXPECT_FALSE(check.drained_since(kStart + 2s));
  probe(check, 5200ms, 5200ms);
  EXPECT_TRUE(check.drained_since(kStart + 3100ms));
}

TEST(DrainCheck, AllowsForAFastClock) {
  DrainCheck short_span;
  probe(short_span, 0s, 1900ms);
  short_span.answered(kStart + kDrain + 2ms, kStart + kDrain + 2ms);
  EXPECT_FALSE(short_span.drained_since(kStart));

  DrainCheck wide_gaps;
  for (Time at = kStart; at < kStart + 10s; at += kDrainGap - 100us) wide_gaps.answered(at, at);
  EXPECT_FALSE(wide_gaps.drained_since(kStart));
}

// The host knows only that each probe was served between its sending and its answer.
TEST(DrainCheck, PassesOnlyIfTheDiskReallyServedSteadily) {
  std::mt19937 random;
  const auto up_to = [&](Duration most) { return Duration(random() % (most.count() + 1)); };
  int passes = 0;
  for (int round = 0; round < 3000; ++round) {
    DrainCheck check;
    const Time abandoned = kStart + up_to(1s);
    const Duration scale = 50ms + up_to(300ms);
    Time now = kStart;
    Time last_served = kStart;
    Time steady_from = kNever;
    bool drained = false;
    while (now < kStart + 6s && !check.drained_since(abandoned)) {
      const Time sent = now + up_to(scale);
      const Time served = sent + up_to(scale);
      now = served + up_to(scale / 4);
      if (served >= abandoned && (steady_from == kNever || served - last_served > kDrainGap)) {
        steady_from = served;
      }
      drained = drained || (steady_from != kNever && served - steady_from >= kDrain);
      last_served = served;
      check.answered(sent, now);
    }
    ASSERT_TRUE(drained || !check.drained_since(abandoned)) << round;
    passes += check.drained_since(abandoned) ? 1 : 0;
  }
  EXPECT_GT(passes, 1000);
}

}  // namespace
}  // namespace tenure
