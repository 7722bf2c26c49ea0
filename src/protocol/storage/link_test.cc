#include "protocol/storage/link.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

// As with an HPET, no two readings are the same.
struct SlowClock final : Env {
  Time now() override { return time += 2us; }
  uint64_t random() override { return 0; }
  void wake_at(Time) override {}
  bool logs(LogLevel) const override { return false; }
  void log(LogLevel, std::string_view) override {}

  Time time{1h};
};

// Answers only when the test does.
struct SilentDisk final : Disk {
  void read(SectorNo, uint32_t, std::function<void(Result<Buffer>)> done) override {
    reads.push_back(std::move(done));
  }
  void write(SectorNo, Buffer, std::function<void(Result<>)>) override { ++writes; }
  void abort() override {}
  uint64_t connection() const override { return 1; }
  void on_connection_change(std::function<void()>) override {}
  SectorNo size() const override { return 1 << 20; }
  std::string address() const override { return "silent"; }
  std::string connection_error() const override { return ""; }

  std::vector<std::function<void(Result<Buffer>)>> reads;
  int writes = 0;
};

struct LinkTest : testing::Test {
  Task<> write() { co_await link.write(std::vector(1, encode_headers(cluster, 0))); }

  const Cluster cluster{1, 1, *Timers::profile("default"), {1}, 1};
  SlowClock clock;
  Scheduler scheduler{clock};
  Signal changed{scheduler};
  SilentDisk disk;
  Link link{scheduler, disk, 0, changed};
  Tasks tasks;
};

TEST_F(LinkTest, ProbesOnAClockThatMovesBetweenReadings) {
  for (int turn = 0; turn < 10; ++turn) scheduler.run();
  EXPECT_EQ(disk.reads.size(), 1);
}

// The aborted write has not yet failed, so no drain check is due for it, but it may still land.
TEST_F(LinkTest, SendsNoWriteDuringAnAbort) {
  link.expect(cluster);
  disk.reads.at(0)(encode_headers(cluster, 0).data);
  tasks.spawn(write());
  ASSERT_EQ(disk.writes, 1);

  link.abort();
  tasks.spawn(write());
  EXPECT_EQ(disk.writes, 1);
}

}  // namespace
}  // namespace tenure
