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

struct SilentDisk final : Disk {
  void read(SectorNo, uint32_t, std::function<void(Result<Buffer>)>) override { ++reads; }
  void write(SectorNo, Buffer, std::function<void(Result<>)>) override {}
  void abort() override {}
  uint64_t connection() const override { return 1; }
  void on_connection_change(std::function<void()>) override {}
  SectorNo size() const override { return 1 << 20; }
  std::string address() const override { return "silent"; }
  std::string connection_error() const override { return ""; }

  int reads = 0;
};

TEST(Link, ProbesOnAClockThatMovesBetweenReadings) {
  SlowClock clock;
  Scheduler scheduler(clock);
  Signal changed(scheduler);
  SilentDisk disk;
  const Link link(scheduler, disk, 0, changed);
  for (int turn = 0; turn < 10; ++turn) scheduler.run();
  EXPECT_EQ(disk.reads, 1);
}

}  // namespace
}  // namespace tenure
