#include "daemon/holders/open_count.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <map>

namespace tenure::open_count {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr dev_t kImage = 1;

std::vector<dev_t> closed_among(const std::map<dev_t, Map>& maps) {
  return if_closed(kImage, [&](dev_t device) {
    return maps.contains(device) ? std::optional(maps.at(device)) : std::nullopt;
  });
}

TEST(OpenCount, ShowsADeviceClosedOnlyAtZero) {
  EXPECT_THAT(closed_among({{kImage, {.openers = 0}}}), ElementsAre(kImage));
  EXPECT_THAT(closed_among({{kImage, {.openers = 1}}}), IsEmpty());
}

TEST(OpenCount, TakesNoAnswerForAnOpenDevice) { EXPECT_THAT(closed_among({}), IsEmpty()); }

TEST(OpenCount, DiscountsIdleMapsAndListsEachOnce) {
  EXPECT_THAT(
      closed_among(
          {{kImage, {2, {2, 3}}}, {2, {1, {4}, true}}, {3, {1, {4}, true}}, {4, {0, {}, true}}}),
      ElementsAre(kImage, 2, 3, 4));
}

TEST(OpenCount, SeesAnOpenerBesideAnIdleMap) {
  EXPECT_THAT(closed_among({{kImage, {2, {2}}}, {2, {0, {}, true}}}), IsEmpty());
}

TEST(OpenCount, SeesAnOpenerOfAMapOnAMap) {
  EXPECT_THAT(closed_among({{kImage, {1, {2}}}, {2, {1, {3}, true}}, {3, {1, {}, true}}}),
              IsEmpty());
}

TEST(OpenCount, DiscountsNothingThatWritesByItself) {
  EXPECT_THAT(closed_among({{kImage, {1, {2}}}, {2, {0, {}, false}}}), IsEmpty());
  // Such as an array of md's.
  EXPECT_THAT(closed_among({{kImage, {1, {2}}}}), IsEmpty());
}

TEST(OpenCount, HasNoneForADeviceThatIsNoMap) { EXPECT_FALSE(ask(makedev(7, 0))); }

}  // namespace
}  // namespace tenure::open_count
