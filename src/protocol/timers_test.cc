#include "protocol/timers.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/layout/header.h"

namespace tenure {
namespace {

using testing::HasSubstr;

TEST(Timers, EachProfileIsWhatItsIntervalAndFenceTimeGive) {
  for (const char* name : {"default", "fast", "patient"}) {
    const Timers timers = Timers::profile(name).value();
    EXPECT_EQ(Timers::custom(timers.renew, timers.fence).value(), timers) << name;
  }
}

TEST(Timers, ARefusalSaysWhatWouldDo) {
  EXPECT_THAT(Timers::profile("slow").error(), HasSubstr("default, fast or patient"));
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
