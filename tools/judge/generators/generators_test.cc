#include "judge/generators/generators.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "judge/generators/troubles.h"

namespace tenure::judge {
namespace {

using testing::HasSubstr;

std::vector<Event> events_of(const Workload& workload, Action action, std::string_view tag = "") {
  std::vector<Event> found;
  std::ranges::copy_if(workload.events, std::back_inserter(found), [&](const Event& event) {
    return event.action == action && event.tag == tag;
  });
  return found;
}

size_t requests(const Workload& workload, std::string_view tag) {
  size_t count = 0;
  for (const Event& event : events_of(workload, Action::kAcquire, tag)) {
    count += event.hosts.size() * event.leases.size();
  }
  return count;
}

TEST(Generators, WriteValidWorkloadsAtAnySize) {
  for (const std::string& name : generator_names()) {
    for (auto [hosts, disks] : {std::pair(2U, 1U), {3U, 3U}, {17U, 5U}}) {
      SCOPED_TRACE(name + " with " + std::to_string(hosts));
      const GeneratorOptions options{
          .hosts = hosts, .disks = disks, .seed = hosts, .renew = 1, .fence = 10};
      const Workload workload = generate(name, options).value();
      std::ostringstream text;
      write_workload(workload, text);
      auto parsed = parse_workload(text.str());
      ASSERT_TRUE(parsed) << parsed.error();
      EXPECT_EQ(*parsed, workload);
      EXPECT_EQ(generate(name, options), workload);
      ASSERT_FALSE(workload.events.empty());
      EXPECT_LT(workload.events.back().at, workload.cluster.duration);
    }
  }
}

TEST(Generators, EachTroubleIsOverBeforeTheRequestsThatFollowIt) {
  for (const std::string& trouble : trouble_names()) {
    SCOPED_TRACE(trouble);
    const Workload workload = generate("sick-failover", {.hosts = 8, .trouble = trouble}).value();
    std::ostringstream text;
    write_workload(workload, text);
    EXPECT_EQ(parse_workload(text.str()), workload);

    const Duration after = events_of(workload, Action::kAcquire, "after").at(0).at;
    int faults = 0;
    for (const Event& event : workload.events) {
      if (event.disks.empty()) continue;
      ++faults;
      EXPECT_LE(event.at + event.length.value_or(0s) + 5s, after);
    }
    EXPECT_GT(faults, 0);
    EXPECT_EQ(events_of(workload, Action::kKillDisk).size(),
              events_of(workload, Action::kStartDisk).size());
  }
  EXPECT_THAT(generate("idle", {.trouble = "split"}).error(), HasSubstr("takes no trouble"));
}

TEST(Generators, StallMovesThousandsOfLeasesFromTheirHolders) {
  const Workload workload = generate("stall", {}).value();
  EXPECT_EQ(requests(workload, "setup"), 60'000);
  std::map<std::string, HostNumber> holders;
  for (const Event& setup : events_of(workload, Action::kAcquire, "setup")) {
    for (const std::string& lease : setup.leases) holders[lease] = setup.hosts.at(0);
  }
  const auto releases = events_of(workload, Action::kRelease);
  EXPECT_GT(releases.size(), 3000);
  for (const Event& release : releases)
    ASSERT_EQ(holders[release.leases.at(0)], release.hosts.at(0));

  const Event stall = events_of(workload, Action::kStall).at(0);
  EXPECT_EQ(stall.disks.size(), 3);
  EXPECT_EQ(stall.length, 15s);
  EXPECT_GT(workload.cluster.duration, stall.at + workload.cluster.timers.fence);
}

TEST(Generators, StallCanPauseOneDisk) {
  const auto stalls =
      events_of(generate("stall", {.hosts = 8, .pause_disk = 1}).value(), Action::kStall);
  ASSERT_EQ(stalls.size(), 1);
  EXPECT_THAT(stalls[0].disks, testing::ElementsAre(1));
  EXPECT_EQ(stalls[0].length, 120s);
}

TEST(Generators, StormHasEveryPeerAskForEveryLease) {
  const Workload workload = generate("storm", {.settle = 7}).value();
  const Event kill = events_of(workload, Action::kKillHost).at(0);
  EXPECT_TRUE(kill.after_renewal);
  EXPECT_EQ(kill.at, 7s);
  EXPECT_EQ(events_of(workload, Action::kAcquire, "victim").at(0).hosts, kill.hosts);
  EXPECT_EQ(requests(workload, "failover"), 799 * 150);
  EXPECT_EQ(requests(generate("storm", {.victims = 40, .victim_leases = 3500, .racers = 2}).value(),
                     "failover"),
            7000);
}

TEST(Generators, BootRestartsItsVictimsWithinASecond) {
  const Workload workload = generate("boot", {.reacquire = true}).value();
  const auto starts = events_of(workload, Action::kStartHost);
  ASSERT_EQ(starts.size(), 500);
  EXPECT_LE(starts.back().at - starts.front().at, 1s);
  EXPECT_EQ(std::ranges::count(starts, HostState::kClone, &Event::host_state), 50);
  EXPECT_EQ(requests(workload, "reacquire"), 500 * 75);
}

TEST(Generators, ChurnKeepsItsRateAndSkew) {
  const Workload workload =
      generate("churn", {.hosts = 8, .length = 20, .rate = 1000, .names = 100, .skew = 1}).value();
  std::map<std::string, double> asked;
  for (const Event& event : events_of(workload, Action::kAcquire, "churn"))
    ++asked[event.leases.at(0)];
  EXPECT_NEAR(requests(workload, "churn"), 20'000, 600);
  EXPECT_NEAR(asked["job-0"] / asked["job-9"], 10, 2);
}

// Once a disk has lost data, no other may be down for everyone, then or later.
void expect_within_assumptions(const Workload& workload) {
  std::optional<Event> loss;
  for (const Event& event : workload.events) {
    EXPECT_NEAR(event.clock_rate, 1, 0.0005);
    if (event.action != Action::kCorrupt && event.disk_state == DiskState::kIntact) continue;
    EXPECT_FALSE(loss);
    EXPECT_EQ(event.disks.size(), 1);
    EXPECT_GE(workload.cluster.disks, 3);
    loss = event;
  }
  for (const Event& event : workload.events) {
    if (!loss || event.at + event.length.value_or(0s) <= loss->at + 1us) continue;
    if (event.action > Action::kCut) EXPECT_EQ(event.disks, loss->disks) << "line " << event.line;
    if (event.action == Action::kCut) EXPECT_LT(event.hosts.at(0), workload.cluster.hosts - 1);
  }
}

TEST(Generators, ChaosUsesEveryEventWithinTheAssumptions) {
  std::set<Action> used;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    const Workload workload =
        generate("chaos",
                 {.hosts = 5, .disks = static_cast<uint32_t>(1 + seed % 3 * 2), .seed = seed})
            .value();
    expect_within_assumptions(workload);
    for (const Event& event : workload.events) used.insert(event.action);
  }
  EXPECT_EQ(used.size(), static_cast<size_t>(Action::kCorrupt) + 1);
}

TEST(Generators, ChaosAsksForEveryLeaseBeforeItsLastPowerCut) {
  int cuts = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const Workload workload = generate("chaos", {.hosts = 16, .seed = seed}).value();
    const Duration healed = events_of(workload, Action::kAcquire, "healed").at(0).at;
    const auto kills = events_of(workload, Action::kKillHost);
    if (kills.empty() || kills.back().at != healed) continue;
    ++cuts;
    EXPECT_EQ(requests(workload, "settled"), requests(workload, "healed"));
    for (const Event& request : events_of(workload, Action::kAcquire, "settled"))
      EXPECT_LT(request.at + request.wait, healed);
  }
  EXPECT_GT(cuts, 10);
}

TEST(Generators, ChaosLeavesOutWhatItIsToldTo) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const Workload workload =
        generate("chaos", {.hosts = 5,
                           .seed = seed,
                           .without = {"handover", "together", "restart", "repair_disk"}})
            .value();
    for (const Event& event : workload.events) {
      ASSERT_NE(event.action, Action::kHandover);
      ASSERT_NE(event.disk_state, DiskState::kEmpty);
      ASSERT_FALSE(event.together);
      ASSERT_FALSE(event.action == Action::kKillDaemon && event.length);
    }
  }
}

TEST(Generators, RefuseWhatTheyCannotMake) {
  EXPECT_THAT(generate("flood", {}).error(), HasSubstr("use one of stall, storm"));
  EXPECT_THAT(generate("storm", {.hosts = 1}).error(), HasSubstr("from 2 to 8192 hosts"));
  EXPECT_THAT(generate("storm", {.hosts = 3, .victims = 3}).error(), HasSubstr("from 1 to 2"));
  EXPECT_THAT(generate("churn", {.rate = 0}).error(), HasSubstr("rate must be above 0"));
  EXPECT_THAT(generate("churn", {.length = 1e6, .rate = 1e6}).error(), HasSubstr("at most"));
  EXPECT_THAT(generate("churn", {.pause_disk = 3}).error(), HasSubstr("from 0 to 2"));
  EXPECT_THAT(generate("idle", {.timers = "slow"}).error(), HasSubstr("unknown timer profile"));
  EXPECT_THAT(generate("idle", {.renew = 1}).error(), HasSubstr("both renew and fence"));
  EXPECT_THAT(generate("chaos", {.without = {"fire"}}).error(), HasSubstr("cannot leave out"));
}

TEST(Generators, SpreadLeasesUnevenlyWithTheDensestAsAsked) {
  const Workload workload =
      generate("cold-start", {.hosts = 200, .leases = 30'000, .densest = 2000}).value();
  std::vector<size_t> shares;
  shares.reserve(workload.events.size());
  for (const Event& event : workload.events) shares.push_back(event.leases.size());
  EXPECT_EQ(std::accumulate(shares.begin(), shares.end(), size_t{0}), 30'000);
  EXPECT_EQ(std::ranges::max(shares), 2000);
  EXPECT_GT(std::ranges::min(shares), 0);
  EXPECT_FALSE(generate("cold-start", {.hosts = 200, .leases = 30'000, .densest = 100}));
}

}  // namespace
}  // namespace tenure::judge
