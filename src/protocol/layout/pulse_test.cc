#include "protocol/layout/pulse.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

TEST(Pulse, IsReadAsItWasWritten) {
  Pulse pulse{.stamp = {3, 4}, .interval = 1s, .age = 24h * 3650, .lags = {1, 0, 255}, .level = 7};
  pulse.heard = 0b111;
  pulse.comparison = {0b101, 450};
  pulse.sees.rests.front() = 1;
  pulse.sees.rests.back() = 255;
  pulse.sees.parts.set(63);
  pulse.seen_on = 0b110;
  pulse.watches.set(1).set(63);
  pulse.lately_used = 0b011;
  pulse.skips = 0b100;
  pulse.slow = 0b010;
  pulse.deepest_queue = 1024;
  pulse.watched = {1, 0, 80, 0, 255};
  pulse.boot = 77;
  ExtentBuilder out(1, 9);
  encode_pulse(pulse, out);

  const Pulse read = decode_pulse(sector_at(*out.finish().data, 0));
  EXPECT_EQ(read.interval, pulse.interval);
  EXPECT_EQ(read.age, pulse.age);
  EXPECT_EQ(read.lags, pulse.lags);
  EXPECT_FALSE(read.reach);
  EXPECT_EQ(read.heard, pulse.heard);
  EXPECT_EQ(read.comparison.disks, pulse.comparison.disks);
  EXPECT_EQ(read.comparison.began, pulse.comparison.began);
  EXPECT_EQ(read.sees.rests, pulse.sees.rests);
  EXPECT_EQ(read.sees.parts, pulse.sees.parts);
  EXPECT_EQ(read.seen_on, pulse.seen_on);
  EXPECT_EQ(read.watches, pulse.watches);
  EXPECT_EQ(read.lately_used, pulse.lately_used);
  EXPECT_EQ(read.deepest_queue, pulse.deepest_queue);
  EXPECT_EQ(read.level, pulse.level);
  EXPECT_EQ(read.skips, pulse.skips);
  EXPECT_EQ(read.slow, pulse.slow);
  EXPECT_EQ(read.watched, pulse.watched);
  EXPECT_EQ(read.boot, pulse.boot);
}

}  // namespace
}  // namespace tenure
