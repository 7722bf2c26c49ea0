#include <gmock/gmock.h>

#include "judge/checks/checker.h"
#include "judge/test_records.h"

namespace tenure::judge {
namespace {

Verdict verdict_on(const std::vector<Record>& records) {
  const Workload workload = parse_workload(R"({"hosts": 2, "duration": 10}
{"at": 0, "do": "acquire", "hosts": "all", "leases": ["a", "b"], "together": true}
{"at": 0, "do": "acquire", "hosts": "all", "leases": ["a", "b"]})")
                                .value();
  return check(history_of(records), &workload);
}

TEST(AllOrNone, EachHostsCallIsJudgedByItself) {
  EXPECT_TRUE(
      verdict_on({grant(0, 1, 0, 1, 2, "a"), grant(0, 1, 0, 1, 2, "b"),
                  call(0, 1, 1, Outcome::kBusy, 2, "a"), call(0, 1, 1, Outcome::kBusy, 2, "b")})
          .held());
}

TEST(AllOrNone, AGrantBesideARefusalIsABreachOnlyIfTheyWereAskedTogether) {
  const auto half_of = [](Line line) {
    return verdict_on({grant(0, 1, 0, 1, line, "a"), call(0, 1, 0, Outcome::kBusy, line, "b"),
                       down(2, 0, Why::kKilled)});
  };
  EXPECT_FALSE(half_of(2).held());
  EXPECT_THAT(describe(half_of(2)), testing::HasSubstr("line 2: host 0 was granted 1 of its 2"));
  EXPECT_TRUE(half_of(3).held());
}

TEST(AllOrNone, OnlyADeathExcusesAMissingResult) {
  EXPECT_FALSE(verdict_on({grant(0, 1, 0, 1, 2, "a")}).held());
  EXPECT_TRUE(verdict_on({grant(0, 1, 0, 1, 2, "a"), down(1, 0, Why::kKilled)}).held());
}

}  // namespace
}  // namespace tenure::judge
