// A queue of claims keeps the cache stale, which makes each dearer. It must clear all the same.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(Crowds, ClearSoonAfterAnOverload) {
  constexpr uint32_t kHosts = 96;
  Stage cluster({.hosts = kHosts, .speed = {.iops = 3270}, .grouping = {3, 3, 0}});
  cluster.wait(20s);
  std::vector<std::pair<Instant, const Story::Call*>> calls;
  const auto ask_every = [&](Duration interval, Duration length) {
    for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(interval)) {
      const Ask ask{.lease = std::to_string(calls.size()), .wait = 1min, .hold = 10ms};
      calls.emplace_back(cluster.now(), &cluster.ask(scramble(calls.size()) % kHosts, ask));
    }
  };
  ask_every(2ms, 3s);
  ask_every(6ms, 12s);
  const size_t first = calls.size();
  ask_every(6ms, 1s);
  cluster.wait(1s);
  for (const auto& [asked, call] : std::span(calls).subspan(first)) {
    ASSERT_TRUE(call->granted());
    ASSERT_LT(call->returned - asked, 100ms);
  }
}

TEST(Crowds, AreNotSuspectedOfADelayThatGuestsCause) {
  Stage cluster({.grouping = kTinyGroups});
  cluster.wait(20s);
  ASSERT_THAT(cluster.acquire(kHolder, "first"), granted());
  cluster.slow({kA, kB, kC}, {.latency = 40ms}, kForGood);
  cluster.wait(10s);
  const Instant asked = cluster.now();
  for (int lease = 0; lease < 7; ++lease) cluster.ask(kHolder, std::to_string(lease), 1min);
  EXPECT_THAT(cluster.acquire(kHolder, "last", 1min), granted());
  EXPECT_LT(cluster.now() - asked, 1s);
}

}  // namespace
}  // namespace tenure::sim
