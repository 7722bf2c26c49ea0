// R361. On a disk with sectors of 4 KiB, each request moves eight times the bytes.

#include "sim/stories/wide_sectors.h"

namespace tenure::sim {
namespace {

TEST(WideSectors, LetNoOverloadResetAHost) {
  using enum disk::QueuePolicy;
  for (const auto queue : {kFifo, kFair, kRandom}) expect_no_reset_on_wide_sectors(12, queue);
}

}  // namespace
}  // namespace tenure::sim
