// R802. Pulses get rarer only as the spans grow.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(NewlyNarrowArrays, GetFewerPulsesWithinHalfAMinute) {
  constexpr uint32_t kHosts = 100;
  Stage cluster({.hosts = kHosts});
  cluster.slow({kA, kB, kC}, {.iops = 2 * kHosts, .mib_s = kHosts / 64.0}, 150s);
  cluster.wait(30s);
  cluster.world.array(kA).take_io();
  cluster.wait(2min);
  const judge::IoRecord io = cluster.world.array(kA).take_io();
  EXPECT_LT(static_cast<double>(io.reads + io.writes) / kHosts / to_seconds(2min), 1.4);
}

}  // namespace
}  // namespace tenure::sim
