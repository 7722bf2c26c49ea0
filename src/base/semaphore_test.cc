#include "base/semaphore.h"

#include <gmock/gmock.h>

#include "base/test_env.h"

namespace tenure {
namespace {

using testing::ElementsAre;

TEST(Semaphore, AdmitsInOrderAndForgetsTheCancelled) {
  TestEnv env;
  Semaphore semaphore(env.scheduler(), 2);
  std::vector<int> admitted;
  const auto use = [&](int number) -> Task<> {
    Semaphore::Ticket ticket(semaphore);
    co_await ticket.wait();
    admitted.push_back(number);
    co_await env.scheduler().sleep(10ms);
  };
  std::array<Tasks, 5> tasks;
  for (int number = 0; number < 5; ++number) tasks[number].spawn(use(number));
  EXPECT_THAT(admitted, ElementsAre(0, 1));

  tasks[2].cancel();  // Waiting.
  tasks[0].cancel();  // Admitted.
  env.run_for(1ms);
  EXPECT_THAT(admitted, ElementsAre(0, 1, 3));

  env.run_for(1s);
  EXPECT_THAT(admitted, ElementsAre(0, 1, 3, 4));
  EXPECT_FALSE(semaphore.is_full());
}

}  // namespace
}  // namespace tenure
