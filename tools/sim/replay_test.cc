#include "sim/replay.h"

#include <gmock/gmock.h>

#include <set>

#include "judge/checks/checker.h"
#include "judge/generators/generators.h"

namespace tenure::sim {
namespace {

using testing::IsEmpty;

Result<Replayed> replay_text(std::string_view text) {
  return judge::parse_workload(text).and_then(
      [](const auto& workload) { return replay(workload); });
}

TEST(Replay, RecordsAFailover) {
  const Result<Replayed> run = replay_text(R"({"hosts": 3, "duration": 70, "down": [2]}
{"at": 0, "do": "acquire", "hosts": [0, 2], "leases": ["vm"], "write_every": 0.5}
{"at": 5, "do": "kill_host", "hosts": [0]}
{"at": 5, "do": "acquire", "hosts": "all", "leases": ["vm"], "wait": 60})");
  ASSERT_TRUE(run) << run.error();
  const judge::History& history = run->history;

  ASSERT_EQ(history.results.size(), 3);
  EXPECT_EQ(history.results[0].outcome, judge::Outcome::kSkipped);
  EXPECT_EQ(history.results[2].outcome, judge::Outcome::kGranted);
  EXPECT_EQ(history.results[2].host, 1);
  EXPECT_EQ(history.results[2].asked, 5s);
  EXPECT_EQ(history.writes.size(), 10);
  EXPECT_EQ(history.io.size(), 3 * 70);
  EXPECT_EQ(history.end->t, 70s);
}

TEST(Replay, HandsOverAndTakesBack) {
  const Result<Replayed> run = replay_text(R"({"hosts": 3, "duration": 10}
{"at": 0, "do": "acquire", "hosts": [0], "leases": ["vm"], "write_every": 0.5}
{"at": 1, "do": "handover", "from": 0, "to": 1, "leases": ["vm", "not held"]}
{"at": 2, "do": "freeze_host", "hosts": [2], "for": 5}
{"at": 2, "do": "handover", "from": 1, "to": 2, "leases": ["vm"], "wait": 3})");
  ASSERT_TRUE(run) << run.error();
  std::vector<std::string> results;
  for (const judge::ResultRecord& result : run->history.results)
    results.push_back(fmt::format("{} {} {}", result.line, result.host, name_of(result.outcome)));
  EXPECT_THAT(results, testing::ElementsAre("2 0 granted", "3 1 skipped", "3 1 granted",
                                            "0 1 granted", "5 2 busy"));
  EXPECT_GT(run->history.writes.back().t, 9s);
  EXPECT_THAT(run->failures, IsEmpty());
}

TEST(Replay, TakesLeasesTogether) {
  const Result<Replayed> run = replay_text(R"({"hosts": 3, "duration": 10}
{"at": 0, "do": "acquire", "hosts": [0], "leases": ["b"], "hold": 3}
{"at": 1, "do": "acquire", "hosts": [1], "leases": ["a", "b"], "together": true}
{"at": 2, "do": "acquire", "hosts": [2], "leases": ["a", "b"], "together": true, "wait": 5})");
  ASSERT_TRUE(run) << run.error();
  std::vector<std::string> results;
  for (const judge::ResultRecord& result : run->history.results)
    results.push_back(fmt::format("{} {} {}", result.host, result.lease, name_of(result.outcome)));
  EXPECT_THAT(results, testing::ElementsAre("0 b granted", "1 a busy", "1 b busy", "2 a granted",
                                            "2 b granted"));
}

void expect_every_promise_kept(const Replayed& run, const judge::Workload& workload) {
  const judge::Verdict verdict = judge::check(run.history, &workload);
  EXPECT_TRUE(verdict.held()) << judge::describe(verdict);
  EXPECT_THAT(run.failures, IsEmpty());
}

TEST(Replay, KeepsCallsAllOrNoneThroughChaos) {
  const auto workload = judge::generate("chaos", {.hosts = 6, .without = {"restart"}});
  ASSERT_TRUE(workload) << workload.error();
  const Result<Replayed> run = replay(*workload);
  ASSERT_TRUE(run) << run.error();

  expect_every_promise_kept(*run, *workload);
  std::set<judge::Outcome> outcomes;
  for (const judge::ResultRecord& result : run->history.results) {
    if (result.line != 0 && workload->event_at(result.line)->together)
      outcomes.insert(result.outcome);
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({judge::Outcome::kGranted, judge::Outcome::kBusy}));
}

class StandardWorkload : public testing::TestWithParam<const char*> {};

TEST_P(StandardWorkload, KeepsEveryPromise) {
  const auto workload = judge::generate(GetParam(), {.hosts = 12, .leases = 120});
  ASSERT_TRUE(workload) << workload.error();
  const Result<Replayed> run = replay(*workload);
  ASSERT_TRUE(run) << run.error();

  expect_every_promise_kept(*run, *workload);
  EXPECT_GE(std::ranges::count(run->history.results, judge::Outcome::kGranted,
                               &judge::ResultRecord::outcome),
            120);
}

INSTANTIATE_TEST_SUITE_P(Small, StandardWorkload,
                         testing::Values("stall", "storm", "boot", "cold-start", "churn",
                                         "handover"));

}  // namespace
}  // namespace tenure::sim
