// K620. A host claims so many leases that its filter matches every name.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// Its daemon gets a processor once a second, so each version takes seconds to write.
TEST(BusyNeighbour, HoldsUpNoQuietHost) {
  Stage cluster;
  std::vector<std::pair<Instant, const Story::Call*>> calls;
  for (int second = 0; second < 30; ++second) {
    for (int job = 0; job < 150; ++job)
      cluster.ask(kHolder, {.lease = fmt::format("{}-{}", second, job), .wait = 5s, .hold = 3s});
    cluster.wait(100us);
    cluster.freeze(kHolder, Part::kDaemon, 1s);
    if (second >= 10)
      calls.emplace_back(cluster.now(), &cluster.ask(kRival, fmt::format("new-{}", second), 5s));
    cluster.wait(1s);
  }
  for (const auto& [asked, call] : calls) {
    ASSERT_THAT(cluster.await(*call), granted());
    EXPECT_LT(to_seconds(call->returned - asked), 0.1);
  }
}

TEST(BusyNeighbour, IsNotSaidToBeTakingANameThatItsFilterOnlyMatches) {
  Stage cluster;
  const Layout layout = cluster.layout();
  const HostId id = *cluster.id_of(kHolder);
  const auto claim = [&](int first, int end) {
    for (int job = first; job < end; ++job) cluster.ask(kHolder, std::to_string(job), 1min);
    cluster.wait(1s);
  };
  claim(0, 1500);
  // Only the record of its next version lands.
  const SectorNo end = layout.area(id) + Layout::kAreaSectors;
  cluster.hold_up(kHolder, Range::between(layout.pages().first, end));
  claim(1500, 2000);

  const AcquireResult result = cluster.acquire(kRival, "new", 2s);
  EXPECT_THAT(result, has_outcome(Outcome::kUnavailable));
  EXPECT_THAT(result.reason, HasSubstr("did not show in time whether host"));
  EXPECT_THAT(result.reason, Not(HasSubstr("is taking")));
  cluster.let_go(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, "new", 5s), granted());
}

}  // namespace
}  // namespace tenure::sim
