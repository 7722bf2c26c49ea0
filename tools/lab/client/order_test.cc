#include "lab/client/order.h"

#include <gtest/gtest.h>

#include "tenure/types.h"

namespace tenure::lab {
namespace {

TEST(Order, AnyNameSurvivesOnOneLine) {
  const Order order =
      order_for({.line = 7, .leases = {"a\nb", "\"{}\\", "é"}, .hold = 0s, .shared = true}, 5s);
  const std::string line = encode(order);
  EXPECT_EQ(line.find('\n'), std::string::npos);
  EXPECT_EQ(decode_order(line), order);
}

TEST(Order, ACampaignWaitsUntilElected) {
  const Order order = order_for({.action = judge::Action::kCampaign, .leases = {"king"}}, 5s);
  EXPECT_EQ(decode_order(encode(order)).wait, kWaitForever);
}

}  // namespace
}  // namespace tenure::lab
