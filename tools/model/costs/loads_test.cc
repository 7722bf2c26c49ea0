#include "model/costs/loads.h"

#include <gtest/gtest.h>

#include "model/costs/boot.h"

namespace tenure::model::costs {
namespace {

constexpr Shape kToday{.hosts = 800, .leases = 75, .even = true};
constexpr Shape kFleet;

double measure(std::string_view load, std::string_view design, const Shape& shape) {
  return std::ranges::find(loads(), load, &Load::name)
      ->measure(shape, *std::ranges::find(designs(), design, &Design::name));
}

// The simulator gave 1,550 a second and 535 KiB for release 0.3.0.
TEST(CostModel, AgreesWithTheSimulatorOnFilters) {
  EXPECT_NEAR(measure("rate", "filters", kToday), 1550, 155);
  EXPECT_NEAR(measure("lone-kib", "filters", kToday), 535, 20);
}

TEST(CostModel, FlagsAndNotesServeTwoThousandHosts) {
  EXPECT_LT(measure("churn", "calls", kFleet), 50);
  EXPECT_LT(measure("churn-kib", "calls", kFleet), 100);
  EXPECT_LT(measure("batch", "calls", kFleet), 30);
  EXPECT_LT(measure("cold", "calls", kFleet), 20);
}

TEST(CostModel, AQuickColdStartNeedsCalls) {
  EXPECT_GT(measure("cold", "paced", kToday), 3);
  EXPECT_LT(measure("cold", "calls", kToday), 3);
}

TEST(CostModel, JoiningByOneGroupIsQuicker) {
  EXPECT_LT(3 * seconds_to_boot(kFleet, Survey::kOneGroup),
            seconds_to_boot(kFleet, Survey::kEveryId));
}

}  // namespace
}  // namespace tenure::model::costs
