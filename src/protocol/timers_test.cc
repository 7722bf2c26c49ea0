#include "protocol/timers.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/layout/header.h"

namespace tenure {
namespace {

using testing::HasSubstr;

TEST(Timers, EachProfileIsAsTheManualSays) {
  EXPECT_EQ(Timers::profile("default").value(), (Timers{1s, 34s, 36s, 11s, 1s, kDrain, true}));
  EXPECT_EQ(Timers::profile("fast").value(), (Timers{1s, 20s, 22s, 7s, 1s, kDrain, true}));
  EXPECT_EQ(Timers::profile("patient").value(), (Timers{1s, 74s, 76s, 21s, 1s, kDrain, true}));
  EXPECT_EQ(Timers::profile("quick").value(), (Timers{1s, 5500ms, 7500ms, 2s, 1s, kDrain, true}));
}

// The chips have the allowances of 1 s steps, a least timeout of 2 s, and iTCO.
TEST(Timers, EveryHostRidesOutTheSameAndFailsOverWithinAMinute) {
  const Timers timers = Timers::profile("default").value();
  using Row = std::pair<Equipment, Duration>;
  for (const auto& [equipment, fence] : {Row{{1010ms}, 36s}, Row{{2020ms}, 38s}, Row{{6666ms}, 48s},
                                         Row{{1010ms, 8s}, 44s}, Row{{6666ms, 8s}, 56s}}) {
    const Timers own = timers.with(timers.span_for(equipment));
    EXPECT_EQ(own.fence, fence);
    EXPECT_EQ(own.ride_out(equipment), 30s);
  }
  const Equipment worse{11s, 8s};
  EXPECT_EQ(timers.span_for(worse).fence, 57s);
  EXPECT_LT(timers.with(timers.span_for(worse)).ride_out(worse), 24s);
  EXPECT_EQ(Timers::custom(10s, 44s)->span_for(worse).fence, 44s);
}

TEST(Timers, ARefusalSaysWhatWouldDo) {
  EXPECT_THAT(Timers::profile("slow").error(), HasSubstr("default, fast or patient"));
  EXPECT_THAT(Timers::riding_out(1s).error(), HasSubstr("from 1.5 s"));
  EXPECT_THAT(Timers::custom(499ms, 44s).error(), HasSubstr("from 0.5 s"));
  EXPECT_THAT(Timers::custom(10s, 61min).error(), HasSubstr("at most an hour"));
  EXPECT_THAT(Timers::custom(1s, 9s).error(), HasSubstr("at least 9.5 s"));
  EXPECT_TRUE(Timers::custom(1s, 9500ms));
}

TEST(Timers, AllThatAreAcceptedLeaveRoomAndSurviveTheHeader) {
  std::mt19937_64 random;
  const auto any_scale = [&] { return Duration(random() % (uint64_t{1} << (20 + random() % 13))); };
  int accepted = 0;
  for (int round = 0; round < 5000; ++round) {
    const Result<Timers> timers = Timers::custom(any_scale(), any_scale());
    if (!timers) continue;
    ++accepted;
    ASSERT_GT(timers->expiry, timers->renew + kDrain);
    ASSERT_LE(timers->expiry + 2 * timers->watchdog_least, timers->fence);
    ASSERT_LE(timers->renew + 3 * timers->watchdog_most, timers->fence);
    ASSERT_GT(timers->span().fence_with_drift(), timers->fence * 1.001);
    const Cluster cluster{1, 1, *timers, {1}};
    ASSERT_EQ(decode_headers(*encode_headers(cluster, 0).data).cluster, cluster);
  }
  EXPECT_GT(accepted, 1000);
}

}  // namespace
}  // namespace tenure
