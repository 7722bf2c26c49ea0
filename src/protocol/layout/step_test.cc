#include "protocol/layout/step.h"

#include <gtest/gtest.h>

#include "protocol/layout/header.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/pulse.h"

namespace tenure {
namespace {

constexpr Step kStep{UINT64_MAX - 1, 7,    0b00001, 0b00010, 0b00100,
                     0b11000,        true, 0b10100, true,    true};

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

TEST(Steps, WithinANotchHaveMajoritiesThatMeet) {
  std::vector<Step> steps;
  for (unsigned bits = 0; bits < 1U << 3 * kMaxDisks; ++bits) {
    const Step step{.standby = bits, .places = bits >> kMaxDisks, .moving = bits >> 2 * kMaxDisks};
    if (step.places.any() && step.fits(1)) steps.push_back(step);
  }
  const auto can_miss = [](const Step& one, const Step& other) {
    for (unsigned some = 0; some < 1U << kMaxDisks; ++some) {
      if (is_majority_of(one.voting(1), some) && is_majority_of(other.voting(1), ~some))
        return true;
    }
    return false;
  };
  size_t pairs = 0;
  for (const Step& one : steps) {
    for (const Step& other : steps) {
      if (!one.is_within_a_notch_of(other, 1)) continue;
      pairs += one.is_joint() ? 1 : 0;
      ASSERT_FALSE(can_miss(one, other)) << one.voting(1) << " and " << other.voting(1);
    }
  }
  EXPECT_GT(pairs, 100U);
}

TEST(Steps, InAHeaderLeaveItsClusterAsItWas) {
  Label label{.kind = Label::Kind::kTenure,
              .cluster = {.id = 7,
                          .disks = 3,
                          .timers = *Timers::profile("default"),
                          .layout = {8},
                          .level = 1},
              .place = 4,
              .state = Label::State::kSealed,
              .wwid = std::string(255, 'w'),
              .step = {.term = 5, .count = 1, .places = 0b11001}};
  const Buffer headers = encode_headers(label).data;
  EXPECT_EQ(decode_headers(*headers), label);
  FieldReader fields(sector_at(*headers, 0));
  fields.get_text();
  fields.get<uint32_t>();
  EXPECT_EQ(fields.get<uint8_t>(), kFeatureLevel);
}

}  // namespace
}  // namespace tenure
