#include "protocol/layout/pulse.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

// The fields that Tenure 0.2.0 writes and reads. It leaves the rest zero, and ignores them.
Extent pulse_of_0_2() {
  ExtentBuilder out(1, 9);
  out.begin_sector({3, 4}).put<Generation>(500).put<uint32_t>(10).put<Generation>(400);
  out.put_disks(0b011).put<uint8_t>(1).put_disks(0b100);
  return out.finish();
}

TEST(Pulse, OfAnOlderHostNamesNoDiskAsHeardOrCompared) {
  const Pulse pulse = decode_pulse(sector_at(*pulse_of_0_2().data, 0));
  EXPECT_EQ(pulse.disowned, 0b100);
  EXPECT_FALSE(pulse.reach);
  EXPECT_TRUE(pulse.heard.none());
  EXPECT_TRUE(pulse.comparison.disks.none());
  EXPECT_TRUE(pulse.sees.none());
}

TEST(Pulse, KeepsTheFieldsOfOlderHostsInPlace) {
  constexpr size_t kChecksum = 8;
  constexpr size_t kOldBytes = 43;
  const Extent old = pulse_of_0_2();
  Pulse pulse = decode_pulse(sector_at(*old.data, 0));
  pulse.heard = 0b111;
  pulse.comparison = {0b101, 450};
  pulse.sees.set(0).set(64).set(2047);
  pulse.forerunners.back() = {2, 77};
  pulse.seen_on = 0b110;
  pulse.watches.set(1).set(63);
  pulse.lately_used = 0b011;
  ExtentBuilder out(1, 9);
  encode_pulse(pulse, out);
  const Extent written = out.finish();

  for (size_t byte = kChecksum; byte < kOldBytes; ++byte)
    EXPECT_EQ((*written.data)[byte], (*old.data)[byte]) << byte;
  const Pulse read = decode_pulse(sector_at(*written.data, 0));
  EXPECT_EQ(read.heard, pulse.heard);
  EXPECT_EQ(read.comparison.disks, pulse.comparison.disks);
  EXPECT_EQ(read.comparison.began, pulse.comparison.began);
  EXPECT_EQ(read.sees, pulse.sees);
  EXPECT_EQ(read.seen_on, pulse.seen_on);
  EXPECT_EQ(read.watches, pulse.watches);
  EXPECT_EQ(read.lately_used, pulse.lately_used);
  EXPECT_TRUE(read.follows({2, 77}));
  EXPECT_FALSE(read.follows({2, 78}));
}

}  // namespace
}  // namespace tenure
