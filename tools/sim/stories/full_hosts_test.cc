// Only grants use up a host's room for leases.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct FullHosts : testing::Test {
  size_t take(HostNumber host, std::string_view prefix, size_t count) {
    std::vector<const Story::Call*> calls(count);
    for (size_t n = 0; n < count; ++n)
      calls[n] = &stage.ask(host, {.lease = fmt::format("{}-{}", prefix, n), .election = true});
    return std::ranges::count_if(calls, [this](const Story::Call* call) {
      return stage.await(*call).outcome == Outcome::kGranted;
    });
  }

  Stage stage{{.hosts = 2}};
};

TEST_F(FullHosts, GiveUpPlacesInLineForFreeLeases) {
  std::vector<const Story::Call*> waiters;
  for (const char* lease : {"one", "two", "three"}) {
    ASSERT_THAT(stage.await(stage.ask(kRival, {.lease = lease, .shared = true})), granted());
    waiters.push_back(&stage.ask(kHolder, lease, 1h));
  }
  stage.wait(5s);
  EXPECT_EQ(take(kHolder, "vm", kMaxLeasesPerHost - 1), kMaxLeasesPerHost - 1);
  stage.release(kRival, "two");
  EXPECT_THAT(stage.await(*waiters[1]), granted());
}

TEST_F(FullHosts, StandInLineWhileTheyHaveRoom) {
  ASSERT_EQ(take(kHolder, "vm", 1024), 1024);
  for (int n = 0; n <= 64; ++n) {
    const Ask share{.lease = fmt::format("base-{}", n), .election = true, .shared = true};
    ASSERT_THAT(stage.await(stage.ask(kRival, share)), granted());
    stage.ask(kHolder, share.lease, 1h);
    stage.wait(1s);
    EXPECT_THAT(stage.await(stage.ask(kRival, share)), busy()) << n;
  }
}

TEST_F(FullHosts, WaitForTheEntryOfAReleasedHandoverToGo) {
  ASSERT_EQ(take(kHolder, "vm", kMaxLeasesPerHost - 1), kMaxLeasesPerHost - 1);
  const Generation generation = stage.acquire(kHolder, "paused").generation;
  stage.clients(kHolder).offer("paused", [](const std::optional<Ask>&) {});
  stage.wait(1s);
  ASSERT_THAT(stage.await(stage.ask(kHolder, {.lease = "paused", .presents = generation})),
              granted());
  stage.release(kHolder, "paused");
  EXPECT_EQ(take(kHolder, "next", 2), 1);
}

}  // namespace
}  // namespace tenure::sim
