// Hosts hold back from overloaded disks, but not for long after the overload.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

Duration time_to_acquire(Stage& cluster, const std::string& lease) {
  const Instant asked = cluster.now();
  EXPECT_THAT(cluster.acquire(kHolder, lease, 1min), granted());
  return cluster.now() - asked;
}

TEST(Overload, IsForgottenOnceTheDisksAreQuickAgain) {
  for (const uint32_t hosts : {3, 100}) {
    SCOPED_TRACE(hosts);
    Stage cluster({.hosts = hosts});
    cluster.slow({kA, kB, kC}, {.latency = 1s}, 20s);
    for (const char* lease : {"a", "b"}) cluster.ask(kHolder, lease, 1min), cluster.wait(5s);
    cluster.ask(kHolder, "c", 1min);
    cluster.wait(11s);

    Duration waited{};
    for (int lease = 0; lease < 10; ++lease)
      waited += time_to_acquire(cluster, std::to_string(lease));
    // One rest at most, which is up to 18 s, and a short one.
    EXPECT_LT(waited, 20s);
    EXPECT_LT(time_to_acquire(cluster, "last"), 10ms);
  }
}

}  // namespace
}  // namespace tenure::sim
