#include "protocol/io/io_queue.h"

#include <gtest/gtest.h>

#include "base/test_env.h"

namespace tenure {
namespace {

constexpr uint32_t kTable = 1000;
constexpr uint32_t kWidest = 384;

struct IoQueueTest : testing::Test {
  // How much of a table the lane may send at this moment.
  uint32_t room(Lane lane) {
    uint32_t sectors = 0;
    Tasks tasks;
    tasks.spawn([](Task<uint32_t> turn, uint32_t& out) -> Task<> { out = co_await turn; }(
                                                           queue.admit(lane, kTable), sectors));
    env.run_for(1us);
    return sectors;
  }
  void serve(Lane lane, Duration took) {
    queue.sent(lane, IoQueue::cost_of(1));
    env.run_for(took);
    queue.note_delay(1, took);
    queue.ended(lane, IoQueue::cost_of(1));
  }

  TestEnv env;
  IoQueue queue{env.scheduler()};
};

TEST_F(IoQueueTest, EvenAQuickDiskGetsNoMoreThanAPulseCanWaitOut) {
  serve(Lane::kBallot, 1ms);
  EXPECT_EQ(room(Lane::kBallot), kWidest);
  EXPECT_EQ(room(Lane::kUrgent), kWidest);
}

TEST_F(IoQueueTest, ItTakesSeveralQuickAnswersToOpenTheWindowOfASlowDisk) {
  serve(Lane::kBallot, 400ms);
  serve(Lane::kBallot, 1ms);
  EXPECT_LT(room(Lane::kBallot), 64);
  for (int answer = 0; answer < 10; ++answer) serve(Lane::kBallot, 1ms);
  EXPECT_EQ(room(Lane::kBallot), kWidest);
}

TEST_F(IoQueueTest, ABurstOfQuickAnswersCountsOnce) {
  serve(Lane::kBallot, 400ms);
  env.run_for(1ms);
  for (int answer = 0; answer < 10; ++answer) queue.note_delay(1, 1ms);
  EXPECT_LT(room(Lane::kBallot), 64);
}

TEST_F(IoQueueTest, AStallIsForgottenAsSoonAsAFewSecondsOfDelay) {
  serve(Lane::kHint, 1min);
  for (int answer = 0; answer < 15; ++answer) serve(Lane::kBallot, 1ms);
  EXPECT_EQ(room(Lane::kBallot), kWidest);
}

TEST_F(IoQueueTest, BallotsAndHintsShareOneWindowAndPulsesNeedNone) {
  queue.sent(Lane::kHint, 64);
  serve(Lane::kBallot, 1s);
  EXPECT_EQ(room(Lane::kBallot), 64);
  EXPECT_EQ(room(Lane::kUrgent), 256);
  EXPECT_EQ(room(Lane::kPulse), kTable);
}

TEST_F(IoQueueTest, UrgentWorkShrinksTooOnAnOverloadedDisk) {
  serve(Lane::kUrgent, 4s);
  EXPECT_EQ(room(Lane::kUrgent), 32);
  serve(Lane::kUrgent, 500ms);
  EXPECT_EQ(room(Lane::kUrgent), 256) << "that may have been a stall";
  for (int answer = 0; answer < 2; ++answer) serve(Lane::kUrgent, 4s);
  for (int answer = 0; answer < 3; ++answer) serve(Lane::kUrgent, 500ms);
  EXPECT_EQ(room(Lane::kUrgent), 32) << "it is not forgotten at once";
  env.run_for(30s);
  EXPECT_EQ(room(Lane::kUrgent), 256);
}

TEST_F(IoQueueTest, NeitherLaneShutsTheOtherOut) {
  for (const auto [busy, other] :
       {std::pair(Lane::kHint, Lane::kBallot), std::pair(Lane::kBallot, Lane::kHint)}) {
    queue.sent(busy, kTable);
    EXPECT_EQ(room(other), 32);
    queue.ended(busy, kTable);
  }
}

TEST_F(IoQueueTest, OnlyHurriedBallotsGoOnDuringATakeoverOnASlowDisk) {
  serve(Lane::kBallot, 300ms);
  queue.give_way(env.scheduler().now(), env.scheduler().now() + 10s);
  serve(Lane::kBallot, 300ms);
  EXPECT_EQ(room(Lane::kBallot), 0);
  queue.set_hurried(true);
  EXPECT_EQ(room(Lane::kBallot), 256);
  queue.set_hurried(false);
  env.run_for(4s);
  EXPECT_GT(room(Lane::kBallot), 0) << "only an answer can show that the disk is well again";
}

TEST_F(IoQueueTest, GivingWayBeginsWhenItIsDueAndOutlastsTheQuickAnswersThatItBrings) {
  queue.give_way(env.scheduler().now() + 5s, env.scheduler().now() + 15s);
  for (int answer = 0; answer < 2; ++answer) serve(Lane::kBallot, 300ms);
  EXPECT_GT(room(Lane::kBallot), 0);
  env.run_for(5s);
  serve(Lane::kBallot, 1ms);
  serve(Lane::kBallot, 20ms);
  EXPECT_EQ(room(Lane::kBallot), 0);
  env.run_for(10s);
  EXPECT_GT(room(Lane::kBallot), 0);
}

TEST_F(IoQueueTest, NothingGivesWayOnceAPauseHasShownThatTheDiskHasNoQueue) {
  env.run_for(1min);
  serve(Lane::kBallot, 200ms);
  queue.give_way(env.scheduler().now(), env.scheduler().now() + 10s);
  serve(Lane::kBallot, 210ms);
  EXPECT_EQ(room(Lane::kBallot), 0);
  env.run_for(1500ms);
  serve(Lane::kBallot, 190ms);
  EXPECT_GT(room(Lane::kBallot), 0);
  serve(Lane::kBallot, 500ms);
  serve(Lane::kBallot, 500ms);
  EXPECT_EQ(room(Lane::kBallot), 0) << "a queue has formed after all";
}

TEST_F(IoQueueTest, OnlyADiskThatStaysCrowdedHasLulls) {
  const auto room_in_a_lull = [&](Lane lane) {
    queue.set_fleet_epoch(env.scheduler().now());
    return room(lane);
  };
  serve(Lane::kBallot, 20s);
  EXPECT_GT(room_in_a_lull(Lane::kBallot), 0) << "that may have been a stall";
  serve(Lane::kBallot, 2s);
  EXPECT_EQ(room_in_a_lull(Lane::kBallot), 0);
  EXPECT_GT(room_in_a_lull(Lane::kUrgent), 0);
  env.run_for(4s);
  EXPECT_GT(room(Lane::kBallot), 0);
  serve(Lane::kPulse, 1ms);
  EXPECT_GT(room_in_a_lull(Lane::kBallot), 0);
  for (int answer = 0; answer < 20; ++answer) serve(Lane::kBallot, 1ms);
  EXPECT_LT(room(Lane::kBallot), 128) << "the crowd may only have paused";
}

TEST_F(IoQueueTest, AQuickAnswerEndsARestButOpensNoWindow) {
  serve(Lane::kBallot, 300ms);
  queue.give_way(env.scheduler().now(), env.scheduler().now() + 10s);
  serve(Lane::kBallot, 1ms);
  EXPECT_EQ(room(Lane::kBallot), 32);
}

TEST_F(IoQueueTest, AStalledDiskIsNotASlowOne) {
  queue.note_silence(2s);
  serve(Lane::kBallot, 1min);
  EXPECT_FALSE(queue.is_slow());
}

TEST_F(IoQueueTest, NothingGivesWayOnAQuickDisk) {
  queue.give_way(env.scheduler().now(), env.scheduler().now() + 10s);
  serve(Lane::kBallot, 1ms);
  EXPECT_EQ(room(Lane::kBallot), kWidest);
}

}  // namespace
}  // namespace tenure
