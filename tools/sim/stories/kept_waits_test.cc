// K619. A request is answered on time, however long its ballot would take.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::IsEmpty;

// The disks are formatted for 960 hosts. At nearly 2 s a request, one read of that table takes over
// half a minute, although every disk answers and every host renews.
class KeptWaits : public testing::TestWithParam<std::pair<Duration, Duration>> {
 protected:
  KeptWaits() {
    for (const HostNumber host : {kHolder, kRival}) world.start(host, {});
    story.wait(1min);
  }
  ~KeptWaits() override { EXPECT_THAT(story.failures(), IsEmpty()); }

  static Duration wait() { return GetParam().first; }
  static Duration limit() { return GetParam().second; }
  Clients& clients(HostNumber host) { return world.boot(host)->clients(); }

  void crawl() {
    story.slow({kA, kB, kC}, {.latency = 1900ms}, 2min);
    story.wait(10s);
    asked = story.now();
  }
  void expect_a_refusal_on_time(const std::optional<AcquireResult>& result) {
    world.run_until([&] { return result.has_value(); }, 5min);
    EXPECT_GE(story.now() - asked, wait());
    EXPECT_LT(to_seconds(story.now() - asked), to_seconds(limit()));
    EXPECT_THAT(result.value(), has_outcome(Outcome::kUnavailable));
    EXPECT_THAT(result->reason, HasSubstr("slow or overloaded"));
    story.wait(3min);
    EXPECT_EQ(story.status(kRival).value().own_entries, 0);
    EXPECT_EQ(story.resets(), 0);
  }
  void expect_a_refusal_on_time(Ask ask) {
    ask.wait = wait();
    crawl();
    expect_a_refusal_on_time(story.ask(kRival, std::move(ask)).result);
  }

  World world{{.hosts = 960}};
  Story story{world};
  Instant asked;
};

TEST_P(KeptWaits, OfAWriter) {
  expect_a_refusal_on_time({.lease = "vm"});
  EXPECT_THAT(story.acquire(kHolder, "vm"), granted());
}

TEST_P(KeptWaits, OfAReader) {
  expect_a_refusal_on_time({.lease = "base", .shared = true});
  EXPECT_THAT(story.acquire(kHolder, "base"), granted());
}

TEST_P(KeptWaits, OfACandidate) {
  expect_a_refusal_on_time({.lease = "leader", .election = true, .value = "here"});
  EXPECT_THAT(story.acquire(kHolder, "leader"), granted());
}

TEST_P(KeptWaits, OfACallForAllOrNone) {
  crawl();
  std::optional<AcquireResult> result;
  const auto done = [&](const AcquireResult& answer) { result = answer; };
  clients(kRival).acquire_all({{.lease = "a", .wait = wait(), .done = done}, {.lease = "b"}});
  expect_a_refusal_on_time(result);
  for (const char* lease : {"a", "b"}) EXPECT_THAT(story.acquire(kHolder, lease), granted());
}

// Its reads are urgent, and would end within the time that a call with no wait has.
using KeptShortWaits = KeptWaits;

TEST_P(KeptShortWaits, OfAPresenterWhichLeavesTheOfferOpen) {
  const Generation generation = story.acquire(kHolder, "vm").generation;
  clients(kHolder).offer("vm", [](const std::optional<Ask>&) {});
  story.wait(1s);
  expect_a_refusal_on_time({.lease = "vm", .presents = generation});
  EXPECT_THAT(story.await(story.ask(kRival, {.lease = "vm", .presents = generation})), granted());
}

INSTANTIATE_TEST_SUITE_P(, KeptWaits,
                         testing::Values(std::pair(0s, 26s), std::pair(1s, 15s),
                                         std::pair(15s, 20s)));
INSTANTIATE_TEST_SUITE_P(, KeptShortWaits, testing::Values(std::pair(1s, 15s)));

}  // namespace
}  // namespace tenure::sim
