#include "protocol/roster/renewals.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

constexpr Time kStart{1h};

struct RenewalsTest : testing::Test {
  RenewalsTest() { see(5, 0s); }
  void see(uint64_t number, Duration at, uint32_t salt = 0) {
    const Duration age = static_cast<int64_t>(number) * 10s;
    renewals.note_pulse({.stamp = Stamp::of({1, salt}, number), .interval = 10s, .age = age},
                        kStart + at);
  }

  Renewals renewals;
};

TEST_F(RenewalsTest, APulseAfterTheExpiryChangesNothing) {
  renewals.note_expiry();
  see(6, 40s);
  EXPECT_TRUE(renewals.has_expired());
  EXPECT_EQ(renewals.last_counted(), kStart);
}

// Some disk must have hidden the first, and its host has run on.
TEST_F(RenewalsTest, ASecondPulseUndoesTheExpiry) {
  renewals.note_expiry();
  see(6, 40s);
  see(7, 41s);
  EXPECT_FALSE(renewals.has_expired());
  EXPECT_GE(renewals.last_counted(), kStart + 10s);
}

TEST_F(RenewalsTest, APulseAfterAGapIsDatedByItsAge) {
  renewals.note_expiry();
  see(8, 40s);
  EXPECT_FALSE(renewals.has_expired());
  EXPECT_GE(renewals.last_counted(), kStart + 20020ms);
  EXPECT_GE(renewals.newest(), kStart + 30030ms);
  EXPECT_LT(renewals.newest(), kStart + 30100ms);
}

TEST_F(RenewalsTest, AnotherClaimantsPulseCountsFromWhenItWasSeen) {
  renewals.note_expiry();
  see(7, 40s, /*salt=*/9);
  EXPECT_FALSE(renewals.has_expired());
  EXPECT_EQ(renewals.last_counted(), kStart + 40s);
}

TEST_F(RenewalsTest, AnIntervalAllowsForASlowClock) {
  see(6, 30s);
  EXPECT_GE(renewals.newest(), kStart + 10010ms);
  EXPECT_LT(renewals.newest(), kStart + 10100ms);
}

}  // namespace
}  // namespace tenure
