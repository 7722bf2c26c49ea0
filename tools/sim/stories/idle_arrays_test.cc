#include "sim/stories/idle_arrays.h"

namespace tenure::sim {
namespace {

TEST(Hiccups, NearADeathStopNoWorkOnIdleArrays) {
  for (const Duration latency : {12ms, 30ms, 60ms}) {
    for (const Duration after : {17s, 25s, 30s}) {
      SCOPED_TRACE(fmt::format("{} s, {} s", to_seconds(latency), to_seconds(after)));
      IdleArrays cluster(latency, latency / 2);
      cluster.kill_host(kHolder);
      cluster.expect_service(after);
      cluster.stall({kA, kB, kC}, 500ms);
      cluster.expect_service(30s);
    }
  }
}

}  // namespace
}  // namespace tenure::sim
