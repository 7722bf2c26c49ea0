#include "protocol/layout/step.h"

#include <gtest/gtest.h>

#include "protocol/layout/notices.h"
#include "protocol/layout/pulse.h"

namespace tenure {
namespace {

constexpr Step kStep{UINT64_MAX - 1, 7, 0b00001, 0b00010, 0b00100, 0b11000, true};

TEST(Steps, FitInTheMarksAndInAPulse) {
  ExtentBuilder out(1, 0);
  encode_marks({.step = kStep}, out);
  encode_pulse({.step = kStep, .acknowledges = true}, out);
  const Buffer sectors = out.finish().data;
  EXPECT_EQ(decode_marks(sector_at(*sectors, 0)).step, kStep);
  EXPECT_EQ(decode_pulse(sector_at(*sectors, 1)).step, kStep);
  EXPECT_TRUE(decode_pulse(sector_at(*sectors, 1)).acknowledges);
}

TEST(Steps, MergeToTheLaterTerm) {
  const Step later{.term = 2, .count = 1};
  Marks marks{.step = {.term = 1, .count = 9, .out = 1}};
  marks.merge({.step = later});
  marks.merge({});
  EXPECT_EQ(marks.step, later);
}

TEST(Steps, ThatFitNeedAMajorityOfAllThePlaces) {
  for (const size_t places : {1, 3, 5}) {
    for (unsigned off = 0; off < 1U << kMaxDisks; ++off) {
      const Step step{.standby = off};
      if (!step.fits(places)) continue;
      ASSERT_LT(step.standby.count(), places);
      EXPECT_EQ(majority_of(places - step.standby.count()), majority_of(places));
    }
  }
}

}  // namespace
}  // namespace tenure
