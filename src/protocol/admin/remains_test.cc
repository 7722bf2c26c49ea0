#include "protocol/admin/remains.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

TEST(Remains, GiveNoFloorThatWrapsRound) {
  Label label{
      .kind = Label::Kind::kTenure, .cluster = {.disks = 1}, .state = Label::State::kSealed};
  EXPECT_TRUE(check_enough(std::array{remains_of_sealed(label)}));
  label.cluster.floor = ~Generation{0} - 1000;
  EXPECT_FALSE(check_enough(std::array{remains_of_sealed(label)}));
}

}  // namespace
}  // namespace tenure
