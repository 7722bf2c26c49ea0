#include "disk/pipeline/budget.h"

#include <gmock/gmock.h>

#include <vector>

namespace tenure::disk {
namespace {

constexpr uint32_t kMiB = 1 << 20;
constexpr Instant kStart{1000s};

class BudgetTest : public testing::Test {
 protected:
  void enqueue(Budget::Flow flow, uint32_t bytes, int count = 1) {
    for (int i = 0; i < count; ++i) {
      budget.enqueue(flow, bytes, [this, flow](Instant) { granted.push_back(flow); });
    }
  }

  void run_for(Span span) {
    const Instant end = now + span;
    while (now < end) now = std::min(end, budget.grant_due(now));
  }

  double grants_of(Budget::Flow flow) const { return std::ranges::count(granted, flow); }

  Budget budget;
  Instant now = kStart;
  std::vector<Budget::Flow> granted;
};

TEST_F(BudgetTest, AMixedLoadUsesUpTheScarcerLimitAndSharesItByTime) {
  budget.set_rates({.iops = 50'000, .mib_s = 1000}, now);
  enqueue(1, 512, 60'000);
  enqueue(2, kMiB, 2000);
  run_for(1s);
  EXPECT_LE(granted.size(), 50'000);
  EXPECT_NEAR(grants_of(1), 50 * grants_of(2), 50);  // 20 us each, against 1 ms.
  EXPECT_NEAR(grants_of(1) * 512 / kMiB + grants_of(2), 1000, 4);
}

TEST_F(BudgetTest, ALoneRequestDoesNotWaitButIdleTimeIsNotSavedUp) {
  budget.set_rates({.iops = 50'000, .mib_s = 1000}, now);
  EXPECT_TRUE(budget.try_pay(kMiB, now));
  EXPECT_TRUE(budget.try_pay(kMiB, now));
  EXPECT_FALSE(budget.try_pay(kMiB, now));
}

TEST_F(BudgetTest, ALargeRequestPaysBeforeItIsGranted) {
  budget.set_rates({.iops = 1, .mib_s = 1}, now);
  enqueue(1, 4 * kMiB);
  run_for(3990ms);
  EXPECT_THAT(granted, testing::IsEmpty());
  run_for(20ms);
  EXPECT_THAT(granted, testing::ElementsAre(1));
}

TEST_F(BudgetTest, ASmallRequestWaitsForOneSliceOfALongQueue) {
  budget.set_rates({.mib_s = 100}, now);
  for (Budget::Flow flow = 1; flow <= 800; ++flow) enqueue(flow, kMiB);
  run_for(105ms);
  enqueue(0, 512);
  run_for(Budget::kSlice + 1us);
  EXPECT_EQ(grants_of(0), 1);
}

TEST_F(BudgetTest, ALaneThatWasIdleGetsHalfAndNoMore) {
  budget.set_rates({.iops = 1000}, now);
  enqueue(1, 512, 5000);
  run_for(1s);
  granted.clear();
  enqueue(2, kMiB, 5000);
  run_for(1s);
  EXPECT_NEAR(grants_of(1), 500, 2);
  EXPECT_NEAR(grants_of(2), 500, 2);
}

TEST_F(BudgetTest, ConnectionsTakeTurnsAndAForgottenOneCostsNothing) {
  budget.set_rates({.iops = 10}, now);
  enqueue(1, 512, 3);
  enqueue(2, 512, 100);
  enqueue(3, 512, 2);
  budget.forget(2);
  run_for(450ms);
  EXPECT_THAT(granted, testing::ElementsAre(1, 3, 1, 3, 1));
}

TEST_F(BudgetTest, ANewRateOwesNothingToTheOld) {
  budget.set_rates({.iops = 0.001}, now);
  EXPECT_TRUE(budget.try_pay(512, now));
  EXPECT_FALSE(budget.try_pay(512, now));
  budget.set_rates({}, now);
  EXPECT_TRUE(budget.try_pay(512, now));
}

}  // namespace
}  // namespace tenure::disk
