#include "base/elevator.h"

#include <gmock/gmock.h>

#include "base/test_env.h"

namespace tenure {
namespace {

using testing::ElementsAre;

TEST(Elevator, SweepsUpwardsAndForgetsTheCancelled) {
  TestEnv env;
  Elevator elevator(env.scheduler(), 2);
  std::vector<int> admitted;
  const auto use = [&](int number) -> Task<> {
    Elevator::Ticket ticket(elevator, number);
    co_await ticket.wait();
    admitted.push_back(number);
    co_await env.scheduler().sleep(10ms);
  };
  std::array<Tasks, 7> tasks;
  for (const int number : {0, 3, 6, 1, 4, 5}) tasks[number].spawn(use(number));
  EXPECT_THAT(admitted, ElementsAre(0, 3));

  tasks[4].cancel();  // Waiting.
  tasks[0].cancel();  // Admitted.
  env.run_for(1ms);
  EXPECT_THAT(admitted, ElementsAre(0, 3, 5));

  env.run_for(1s);
  EXPECT_THAT(admitted, ElementsAre(0, 3, 5, 6, 1));
  EXPECT_FALSE(elevator.is_full());
}

}  // namespace
}  // namespace tenure
