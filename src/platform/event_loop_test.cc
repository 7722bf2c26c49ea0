#include "platform/event_loop.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <set>
#include <thread>

#include "platform/buffer_pool.h"
#include "platform/file_descriptor.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

using testing::HasSubstr;
using Platform = LoopTest;

Task<Duration> nap(Scheduler& scheduler, Duration duration) {
  const Time start = scheduler.now();
  for (int i = 0; i < 1000; ++i) co_await scheduler.yield();
  co_await scheduler.sleep(duration);
  co_return scheduler.now() - start;
}

TEST_F(Platform, CompletesTasksAndNeverWakesEarly) {
  EXPECT_GE(loop_.complete(nap(loop_.scheduler(), 20ms)), 20ms);
  // Long enough that Asio's timer is set to fire first.
  EXPECT_GE(loop_.complete(nap(loop_.scheduler(), 1200ms)), 1200ms);
}

TEST_F(Platform, AnAlarmObeysOnlyItsLastSetting) {
  std::vector<Time> rings;
  Alarm alarm(loop_.io(), [&] { rings.push_back(host_now()); });
  const Time last = host_now() + 100ms;
  for (const Time when : {last + 1h, last - 90ms, kLongAgo, kNever, last}) alarm.set(when);
  ASSERT_TRUE(eventually([&] { return !rings.empty(); }));
  Alarm(loop_.io(), [&] { rings.push_back(host_now()); }).set(kLongAgo);
  run_for(50ms);
  EXPECT_THAT(rings, testing::ElementsAre(testing::Ge(last)));
}

TEST_F(Platform, AnAlarmThatWasPutOffDoesNotWakeTheLoopAtItsOldTime) {
  asio::io_context io;
  bool has_rung = false;
  Alarm alarm(io, [&] { has_rung = true; });
  alarm.set(host_now() + 400ms);
  alarm.set(host_now() + 500ms);
  // The kernel's timer may run a little fast, and then the loop sleeps once more.
  const Time began = host_now();
  io.run_one();
  EXPECT_GE(host_now() - began, 440ms);
  io.run();
  EXPECT_TRUE(has_rung);
}

TEST_F(Platform, AlarmsRingInOrderAndMayDestroyEachOther) {
  asio::io_context io;
  std::string rings;
  std::optional<Alarm> first;
  std::optional<Alarm> second;
  first.emplace(io, [&] {
    rings += "1";
    second.reset();
  });
  second.emplace(io, [&] { rings += "2"; });
  Alarm third(io, [&] { rings += "3"; });
  Alarm cancelled(io, [&] { rings += "4"; });
  const Time due = host_now() + 500ms;
  for (Alarm* alarm : {&*first, &*second, &third}) alarm->set(due);
  for (const Time when : {due + 1h, kNever}) cancelled.set(when);
  io.run();  // It ends once none is set.
  EXPECT_EQ(rings, "13");
}

TEST_F(Platform, RandomNumbersDoNotRepeat) {
  EventLoop other("other");
  std::set<uint64_t> seen;
  for (int i = 0; i < 500; ++i) seen.insert({loop_.random(), other.random()});
  EXPECT_EQ(seen.size(), 1000);
}

TEST_F(Platform, LoggingOutrunsAFullPipeAndKeepsNamesOnOneLine) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor output(ends[0]);
  const FileDescriptor saved(dup(STDERR_FILENO));
  dup2(FileDescriptor(ends[1]).get(), STDERR_FILENO);
  std::string text;
  std::thread reader;
  {
    Log log("test");
    for (int i = 0; i < 20'000; ++i) log.write(LogLevel::kInfo, std::string(100, 'x'));
    log.write(LogLevel::kError, "a\nb {}");
    reader = std::thread([&] {
      for (char c = 0; read(output.get(), &c, 1) == 1;) text += c;
    });
  }
  dup2(saved.get(), STDERR_FILENO);
  reader.join();
  EXPECT_THAT(text, testing::HasSubstr("test error: a\\x0ab {}\n"));
  EXPECT_THAT(text, testing::HasSubstr("test warning: dropped "));
}

TEST_F(Platform, ListeningReplacesOnlyAnAbandonedSocket) {
  {
    const auto first = listen_unix(loop_.io(), path("socket"));
    ASSERT_TRUE(first);
    EXPECT_THAT(listen_unix(loop_.io(), path("socket")).error(), HasSubstr("in use"));
  }
  EXPECT_TRUE(listen_unix(loop_.io(), path("socket")));
  std::ofstream(path("file")) << "precious";
  EXPECT_FALSE(listen_unix(loop_.io(), path("file")));
  EXPECT_EQ(std::filesystem::file_size(path("file")), 8);
  EXPECT_THAT(listen_unix(loop_.io(), path(std::string(200, 'x'))).error(), HasSubstr("107 bytes"));
}

TEST_F(Platform, ThePoolReusesOnlyFreeBuffersAndKeepsThreeWhenIdle) {
  BufferPool pool(loop_.io());
  auto first = pool.take(1 << 20);
  const std::weak_ptr<void> kept = first;
  auto held = pool.take(1 << 20);
  EXPECT_NE(first, held);
  first.reset();
  EXPECT_EQ(pool.take(700 << 10), kept.lock());
  EXPECT_EQ(pool.take(700 << 10)->size(), 700 << 10);
  const std::weak_ptr<void> older = std::exchange(held, nullptr);
  auto other = pool.take(300 << 10);
  const std::weak_ptr<void> small = pool.take(300 << 10);
  const std::weak_ptr<void> third = std::exchange(other, nullptr);

  EXPECT_TRUE(eventually([&] { return older.expired(); }));

  EXPECT_FALSE(kept.expired());
  EXPECT_FALSE(small.expired());
  EXPECT_FALSE(third.expired());

  const std::weak_ptr<void> huge = pool.take(2 << 20);
  EXPECT_TRUE(kept.expired());
  EXPECT_TRUE(eventually([&] { return huge.expired(); }));
}

}  // namespace
}  // namespace tenure
