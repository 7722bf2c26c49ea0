// What the checker makes of a history from several machines.

#include <gmock/gmock.h>

#include "judge/checks/checker.h"
#include "judge/test_records.h"

namespace tenure::judge {
namespace {

using testing::ElementsAre;

// The bound is 10 ms at first, and a second from 100 s on.
Verdict judged(std::vector<Record> records) {
  for (Duration t = 0s; t < 200s; t += 1s)
    records.emplace_back(SkewRecord{t, t < 100s ? 10ms : 1s});
  return check(history_of(records));
}

TEST(Skew, AnOverlapBeyondTheBoundIsABreach) {
  EXPECT_THAT(judged({grant(1, 0, 1), ended(5.011, 0, 1), grant(5, 1, 2)}).counts,
              ElementsAre(1, 0, 0, 0, 0, 0));
  EXPECT_THAT(judged({joined(1, 0, 7), down(5.011, 0, Why::kKilled), joined(5, 1, 7)}).counts,
              ElementsAre(0, 0, 0, 0, 0, 1));
}

TEST(Skew, AnOverlapWithinTheBoundOfItsTimeIsExcusedAndCounted) {
  for (const Verdict& verdict :
       {judged({grant(1, 0, 1), ended(5.009, 0, 1), grant(5, 1, 2)}),
        judged({grant(1, 0, 1), ended(150.9, 0, 1), grant(150, 1, 2)}),
        judged({joined(1, 0, 7), down(5.009, 0, Why::kKilled), joined(5, 1, 7)})}) {
    EXPECT_TRUE(verdict.held());
    EXPECT_EQ(verdict.excused_by_skew, 1);
    EXPECT_EQ(verdict.skew, 1s);
  }
}

TEST(Skew, AGapWithinTheBoundProvesNothingAndIsCounted) {
  EXPECT_EQ(judged({grant(1, 0, 1), ended(4.991, 0, 1), grant(5, 1, 2)}).close_calls, 1);
  EXPECT_EQ(judged({grant(1, 0, 1), ended(4.989, 0, 1), grant(5, 1, 2)}).close_calls, 0);
}

TEST(Skew, ItExcusesNothingOnOneHostOrOneDisk) {
  EXPECT_FALSE(judged({grant(1, 0, 1), ended(5.001, 0, 1), grant(5, 0, 2)}).held());
  EXPECT_THAT(
      judged({grant(1, 0, 1), ended(5.001, 0, 1), grant(5, 1, 2), wrote(5, 1, 2), wrote(5, 2, 1)})
          .counts,
      ElementsAre(0, 1, 0, 0, 0, 0));
}

TEST(Skew, ShortHoldingsMaySeemSwappedButNoGenerationMayRepeat) {
  EXPECT_TRUE(judged({grant(5, 1, 2), grant(5.002, 0, 1), ended(5.003, 0, 1)}).held());
  EXPECT_FALSE(judged({grant(5, 1, 2), grant(5.002, 0, 2), ended(5.003, 0, 2)}).held());
  EXPECT_FALSE(judged({grant(1, 2, 1), ended(2, 2, 1), grant(5, 1, 2), grant(5.002, 0, 1),
                       ended(5.003, 0, 1)})
                   .held());
  EXPECT_FALSE(judged({grant(5, 1, 2), ended(5.001, 1, 2), grant(5.02, 0, 1)}).held());
}

TEST(Skew, AGrantMustLieWellInsideAnOutage) {
  const Outage all{.disks = {0, 1, 2}, .disk_count = 3};
  const auto during = [&](double asked, double t) {
    return judged({fault_on(5, 9, all), fault_off(8, 9, all), grant(asked, t, 0, 1)}).held();
  };
  EXPECT_TRUE(during(5.009, 6));
  EXPECT_TRUE(during(6, 7.991));
  EXPECT_FALSE(during(5.011, 7.989));
}

}  // namespace
}  // namespace tenure::judge
