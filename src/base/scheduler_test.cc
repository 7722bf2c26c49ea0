#include "base/scheduler.h"

#include <gmock/gmock.h>

#include "base/test_env.h"

namespace tenure {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SchedulerTest : public testing::Test {
 protected:
  Task<> note_after(Duration delay, int number) {
    co_await scheduler.sleep(delay);
    notes.push_back(number);
  }
  Task<> note_at_signal(Signal& signal, Time deadline, int number) {
    co_await signal.wait(deadline);
    notes.push_back(number);
  }
  Task<int> seven_after(Duration delay) {
    co_await note_after(delay, 7);
    co_return 7;
  }
  template <typename T>
  static Task<> store(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  TestEnv env;
  Scheduler& scheduler = env.scheduler();
  std::vector<int> notes;
  Tasks tasks;
};

TEST_F(SchedulerTest, AFreezeIsNoticedBeforeTheLateTimersRunAndASleepIsNone) {
  tasks.spawn(note_after(10s, 1));
  tasks.spawn(note_after(20s, 2));
  env.run_for(19s);
  EXPECT_EQ(scheduler.woke(env.now()), kLongAgo);
  env.freeze_for(3s);
  const Time woke = env.now();
  EXPECT_EQ(scheduler.woke(env.now()), woke);
  env.run_for(1min);
  EXPECT_EQ(scheduler.woke(env.now()), woke);
}

TEST_F(SchedulerTest, ATaskIsFreedAsItEnds) {
  const auto keep = [](Scheduler& scheduler, Duration time, std::shared_ptr<int>) -> Task<> {
    co_await scheduler.sleep(time);
  };
  const auto argument = std::make_shared<int>();
  for (const Duration time : {1s, 3s}) tasks.spawn(keep(scheduler, time, argument));
  env.run_for(2s);
  EXPECT_EQ(argument.use_count(), 2);
  tasks.cancel();
  EXPECT_EQ(argument.use_count(), 1);
}

TEST_F(SchedulerTest, SleepersWakeOnTimeAndTiesGoInOrder) {
  std::vector<std::pair<Duration, int>> sleepers;
  for (int number = 0; number < 200; ++number) {
    sleepers.emplace_back(1ms * (1 + env.random() % 20), number);
    tasks.spawn(note_after(sleepers.back().first, number));
  }
  std::ranges::sort(sleepers);

  std::vector<int> due;
  for (auto next = sleepers.begin(); next != sleepers.end();) {
    env.run_for(500us);
    while (next != sleepers.end() && next->first <= env.elapsed()) due.push_back(next++->second);
    ASSERT_EQ(notes, due);
  }
}

TEST_F(SchedulerTest, ANotifiedWaiterResumesLaterAndOnlyOnce) {
  Signal signal(scheduler);
  tasks.spawn(note_at_signal(signal, env.now() + 1s, 1));
  tasks.spawn(note_at_signal(signal, kNever, 2));
  signal.notify();
  signal.notify();
  EXPECT_THAT(notes, IsEmpty());

  env.run_for(0s);
  EXPECT_THAT(notes, ElementsAre(1, 2));
  env.run_for(2s);
  EXPECT_THAT(notes, ElementsAre(1, 2));
}

TEST_F(SchedulerTest, ACancelledTaskNeverResumes) {
  Signal signal(scheduler);
  tasks.spawn(note_after(1s, 1));
  tasks.spawn(note_at_signal(signal, kNever, 2));
  signal.notify();
  tasks.spawn(note_at_signal(signal, kNever, 3));

  tasks.cancel();
  signal.notify();
  env.run_for(2s);
  EXPECT_THAT(notes, IsEmpty());
}

TEST_F(SchedulerTest, AWaiterOutlivesItsSignal) {
  auto signal = std::make_unique<Signal>(scheduler);
  tasks.spawn(note_at_signal(*signal, env.now() + 1s, 1));
  tasks.spawn(note_at_signal(*signal, kNever, 2));
  signal.reset();
  env.run_for(1s);
  EXPECT_THAT(notes, ElementsAre(1));
}

TEST_F(SchedulerTest, UntilIgnoresFalseAlarmsAndGivesUpAtTheDeadline) {
  Signal signal(scheduler);
  bool ready = false;
  std::optional<bool> hasty;
  std::optional<bool> patient;
  tasks.spawn(store(signal.until([&] { return ready; }, env.now() + 1s), hasty));
  tasks.spawn(store(signal.until([&] { return ready; }), patient));

  signal.notify();
  env.run_for(999ms);
  EXPECT_EQ(hasty, std::nullopt);
  env.run_for(1ms);
  EXPECT_EQ(hasty, false);
  EXPECT_EQ(patient, std::nullopt);

  ready = true;
  signal.notify();
  env.run_for(0s);
  EXPECT_EQ(patient, true);
}

TEST_F(SchedulerTest, AnAnswerMayComeBeforeOrAfterItIsAwaited) {
  Answer<int> early(scheduler);
  Answer<int> late(scheduler);
  std::optional<int> first;
  std::optional<int> second;
  early.set(1);
  tasks.spawn(store(early.get(), first));
  tasks.spawn(store(late.get(), second));
  late.set(2);
  env.run_for(0s);
  EXPECT_EQ(first, 1);
  EXPECT_EQ(second, 2);
}

TEST_F(SchedulerTest, ADeadlineCancelsOnlyATaskThatIsLate) {
  std::optional<std::optional<int>> quick;
  std::optional<std::optional<int>> slow;
  tasks.spawn(store(with_deadline(scheduler, env.now() + 2s, seven_after(1s)), quick));
  tasks.spawn(store(with_deadline(scheduler, env.now() + 2s, seven_after(3s)), slow));

  env.run_for(1s);
  EXPECT_EQ(quick.value(), 7);
  env.run_for(1s);
  EXPECT_EQ(slow.value(), std::nullopt);
  env.run_for(5s);
  EXPECT_THAT(notes, ElementsAre(7));
}

TEST_F(SchedulerTest, ATurnLeavesWhatFallsDueDuringItForTheNext) {
  const auto slow_step = [&]() -> Task<> {
    co_await scheduler.yield();
    env.freeze_for(2s);
  };
  tasks.spawn(slow_step());
  tasks.spawn(note_after(1s, 1));

  scheduler.run();
  EXPECT_THAT(notes, IsEmpty());
  env.run_for(0s);
  EXPECT_THAT(notes, ElementsAre(1));
}

}  // namespace
}  // namespace tenure
