// R361. On a disk with sectors of 4 KiB, each request moves eight times the bytes.
// An array that serves hosts by turns can still reset one, which is R362.

#include "sim/stories/wide_sectors.h"

namespace tenure::sim {
namespace {

TEST(WideSectors, LetNoOverloadResetAHost) {
  using enum disk::QueuePolicy;
  for (const auto queue : {kFifo, kRandom}) expect_no_reset_on_wide_sectors(12, queue);
}

}  // namespace
}  // namespace tenure::sim
