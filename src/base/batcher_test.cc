#include "base/batcher.h"

#include <gmock/gmock.h>

#include "base/test_env.h"

namespace tenure {
namespace {

using testing::ElementsAre;

// Each run takes 10 ms, and returns its number.
class BatcherTest : public testing::Test {
 protected:
  Task<int> work() {
    EXPECT_FALSE(std::exchange(working, true));
    const int number = ++runs;
    co_await env.scheduler().sleep(10ms);
    working = false;
    co_return number;
  }
  Task<> ask() {
    const int begun_before = runs;
    answers.push_back(co_await batcher.next());
    EXPECT_EQ(answers.back(), begun_before + 1);
  }

  TestEnv env;
  int runs = 0;
  bool working = false;
  std::vector<int> answers;
  Batcher<int> batcher{env.scheduler(), [this] { return work(); }};
  Tasks tasks;
};

TEST_F(BatcherTest, ThoseWhoAskTogetherOrDuringARunShareOne) {
  for (int batch = 0; batch < 2; ++batch) {
    tasks.spawn(ask());
    tasks.spawn(ask());
    env.run_for(1ms);
  }
  tasks.spawn(ask());
  env.run_for(1s);
  EXPECT_THAT(answers, ElementsAre(1, 1, 2, 2, 2));
  EXPECT_FALSE(batcher.busy());
}

TEST_F(BatcherTest, EveryAnswerComesFromTheFirstRunToStartAfterItsCall) {
  for (int call = 0; call < 1000; ++call) {
    tasks.spawn(ask());
    env.run_for(1ms * (env.random() % 25));
  }
  env.run_for(20ms);
  EXPECT_EQ(answers.size(), 1000);
}

TEST_F(BatcherTest, ACallerWhoLeavesDoesNotCancelTheRun) {
  Tasks impatient;
  impatient.spawn(ask());
  tasks.spawn(ask());
  env.run_for(1ms);
  impatient.cancel();
  env.run_for(1s);
  EXPECT_THAT(answers, ElementsAre(1));
}

TEST_F(BatcherTest, ARunCanBeStartedWithNobodyWaiting) {
  batcher.start();
  EXPECT_TRUE(batcher.busy());
  env.run_for(1s);
  EXPECT_EQ(runs, 1);
}

}  // namespace
}  // namespace tenure
