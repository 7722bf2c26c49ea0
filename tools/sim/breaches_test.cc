#include "sim/breaches.h"

#include <gtest/gtest-spi.h>

namespace tenure::sim {
namespace {

const std::string kTwoHolders = "promise 1: two hosts held vm";

void fail_with(const std::string& failure, std::string_view bug) {
  const ExpectedBreach expected{bug};
  expect_none({failure});
}

TEST(Breaches, AreNamedUnlessTheyAreTheTestsOwnBug) {
  EXPECT_NONFATAL_FAILURE(expect_none({kTwoHolders}), "breach of safety: promise 1");
  EXPECT_NONFATAL_FAILURE(expect_none({"a check that is new"}), "breach of safety");
  EXPECT_NONFATAL_FAILURE(fail_with(kTwoHolders, "promise 1"), "Failed\npromise 1");
  EXPECT_NONFATAL_FAILURE(expect_none({"host 1 was reset by faults"}), "Failed\nhost 1");
}

TEST(Breaches, OneThatIsExpectedMustShowAndExcusesNoOther) {
  EXPECT_NONFATAL_FAILURE(const ExpectedBreach bug{"promise 1"}, "did not show");
  const ExpectedBreach bug{"promise 2"};
  EXPECT_FALSE(ExpectedBreach::excuses(kTwoHolders));
  EXPECT_TRUE(ExpectedBreach::excuses("promise 2: a generation fell"));
}

}  // namespace
}  // namespace tenure::sim
