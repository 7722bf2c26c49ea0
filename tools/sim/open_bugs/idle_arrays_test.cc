// W22. The arrays' delays vary more than twofold, so they look crowded.

#include "sim/stories/idle_arrays.h"

namespace tenure::sim {
namespace {

TEST(JitteryArrays, ServeStartsAndStatusDuringATakeover) {
  // Only some draws show it.
  for (uint64_t seed = 1; seed <= 8 && !HasFailure(); ++seed) {
    IdleArrays cluster(100ms, 200ms, seed);
    cluster.kill_host(kHolder);
    cluster.expect_service(70s);
  }
}

TEST(JitteryArrays, HoldNothingUpForAHostThatHasComeBack) {
  // About four seeds in five show it.
  for (uint64_t seed = 1; seed <= 8 && !HasFailure(); ++seed) {
    IdleArrays cluster(100ms, 200ms, seed);
    cluster.wait(2s);
    cluster.kill_daemon(kHolder, 27s);
    cluster.expect_service(70s);
  }
}

}  // namespace
}  // namespace tenure::sim
