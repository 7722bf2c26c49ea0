#include "judge/checks/checker.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "judge/test_records.h"

namespace tenure::judge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The promises that are broken, which must not depend on the order of the records.
std::vector<int> broken(std::vector<Record> records, const Workload* workload = nullptr) {
  const Verdict verdict = check(history_of(records), workload);
  std::mt19937 random(1);
  for (int i = 0; i < 20; ++i) {
    std::ranges::shuffle(records, random);
    EXPECT_EQ(check(history_of(records), workload).counts, verdict.counts);
  }
  std::vector<int> promises;
  for (size_t i = 0; i < kPromises; ++i) {
    if (verdict.counts[i] > 0) promises.push_back(i + 1);
  }
  EXPECT_EQ(verdict.held(), promises.empty());
  return promises;
}

ResultRecord elected(double t, HostNumber host, uint64_t term) {
  ResultRecord result = grant(t, host, term);
  result.election = true;
  return result;
}

Workload workload_of(const std::string& events) {
  return parse_workload(R"({"hosts": 3, "disks": 3, "duration": 99})"
                        "\n" +
                        events)
      .value();
}

TEST(OneHolder, CatchesAnOverlapOfOneMicrosecond) {
  EXPECT_THAT(broken({grant(1, 0, 1), ended(5.000001, 0, 1), grant(5, 1, 2)}), ElementsAre(1));
  EXPECT_THAT(broken({grant(1, 0, 1), ended(5, 0, 1), grant(5, 1, 2)}), IsEmpty());
}

ResultRecord share(double t, HostNumber host, uint64_t generation) {
  ResultRecord result = grant(t, host, generation);
  result.shared = true;
  return result;
}

TEST(Shares, ReadersOverlapEachOtherAndNoWriter) {
  EXPECT_THAT(broken({share(1, 0, 7), share(2, 1, 5), share(3, 1, 5)}), IsEmpty());
  EXPECT_THAT(
      broken({share(1, 0, 1), share(2, 1, 2), ended(3, 1, 2), grant(4, 2, 3), ended(5, 0, 1)}),
      ElementsAre(1));
  EXPECT_THAT(broken({grant(1, 0, 1), share(2, 1, 2), ended(3, 0, 1)}), ElementsAre(1));
  EXPECT_THAT(broken({share(1, 0, 1), grant(2, 1, 2), down(3, 0, Why::kReset)}), ElementsAre(1, 3));
}

TEST(Shares, EachReaderOnAHostNeedsItsOwnEnd) {
  std::vector<Record> records{share(1, 0, 1), share(2, 0, 1), ended(3, 0, 1), grant(5, 1, 2)};
  EXPECT_THAT(broken(records), ElementsAre(1, 3));
  records.emplace_back(ended(4, 0, 1));
  EXPECT_THAT(broken(records), IsEmpty());
}

TEST(Shares, TheirGenerationsLieBetweenTheWriters) {
  EXPECT_THAT(broken({grant(1, 0, 5), ended(2, 0, 5), share(3, 1, 5)}), ElementsAre(2));
  EXPECT_THAT(
      broken({share(1, 0, 9), share(2, 1, 3), ended(3, 0, 9), ended(3, 1, 3), grant(4, 2, 8)}),
      ElementsAre(2));
}

TEST(Shares, TheirWritesMayInterleaveOnlyBetweenTheSameWriters) {
  const auto with_writes = [](uint64_t first, uint64_t second) {
    return broken({share(1, 0, 1), share(1, 1, 2), ended(2, 0, 1), ended(2, 1, 2), grant(3, 2, 3),
                   ended(4, 2, 3), share(5, 0, 4), wrote(6, 1, first), wrote(7, 2, second)});
  };
  EXPECT_THAT(with_writes(2, 1), IsEmpty());
  EXPECT_THAT(with_writes(3, 2), ElementsAre(2));
  EXPECT_THAT(with_writes(4, 3), ElementsAre(2));
  EXPECT_THAT(with_writes(4, 2), ElementsAre(2));
}

TEST(OneHolder, CatchesTwoHoldersOnOneHost) {
  EXPECT_THAT(broken({grant(1, 0, 1), grant(2, 0, 2)}), ElementsAre(1));
}

TEST(OneHolder, CatchesEveryHoldingInsideALongOne) {
  const History history =
      history_of({grant(1, 0, 1), ended(9, 0, 1), grant(2, 1, 2), ended(2, 1, 2), grant(4, 2, 3)});
  EXPECT_EQ(check(history).counts[0], 2);
}

TEST(OneHolder, AnotherHoldingsEndEndsNothing) {
  EXPECT_THAT(broken({grant(1, 0, 5), ended(2, 0, 4), ended(2, 1, 5), ended(2, 0, 5, 2),
                      ended(0.5, 0, 5), down(2, 0, Why::kKilled, 2), grant(3, 1, 6)}),
              ElementsAre(1, 3));
}

TEST(OneHolder, PassesHoldingsThatTakeNoTime) {
  EXPECT_THAT(
      broken({grant(1, 0, 1), ended(1, 0, 1), grant(1, 1, 2), ended(1, 1, 2), grant(1, 0, 3)}),
      IsEmpty());
}

TEST(OneHolder, KeepsLeasesApart) {
  EXPECT_THAT(
      broken({grant(1, 0, 7), grant(2, 2, 1, 1, 2, "other"), call(2, 3, 1, Outcome::kBusy)}),
      IsEmpty());
}

TEST(Generations, MustRiseButMaySkip) {
  EXPECT_THAT(broken({grant(1, 0, 5), ended(2, 0, 5), grant(3, 1, 5)}), ElementsAre(2));
  EXPECT_THAT(broken({grant(1, 0, 5), ended(2, 0, 5), grant(3, 0, 5)}), ElementsAre(2));
  EXPECT_THAT(broken({grant(1, 0, 5), down(2, 0, Why::kKilled), grant(3, 1, 4)}), ElementsAre(2));
  EXPECT_THAT(broken({grant(1, 0, 5), ended(2, 0, 5), grant(3, 1, 900)}), IsEmpty());
}

std::vector<Record> takeover_with(std::vector<Record> writes) {
  writes.insert(writes.end(), {grant(1, 0, 1), down(2, 0, Why::kReset), grant(3, 1, 2)});
  return writes;
}

TEST(Generations, CatchesAnOldWriteAfterANewOne) {
  EXPECT_THAT(broken(takeover_with({wrote(4, 1, 2), wrote(5, 2, 1)})), ElementsAre(2));
}

TEST(Generations, OrdersWritesByTimeThenSeq) {
  EXPECT_THAT(broken(takeover_with({wrote(4, 1, 2), wrote(4, 2, 1)})), ElementsAre(2));
  EXPECT_THAT(broken(takeover_with({wrote(4, 2, 2), wrote(4, 1, 1)})), IsEmpty());
  EXPECT_THAT(broken(takeover_with({wrote(1, 50, 1), wrote(4, 1, 2)})), IsEmpty());
}

TEST(Generations, CountsALateWriteThatDoesNotInterleave) {
  const Verdict verdict =
      check(history_of(takeover_with({wrote(2.5, 1, 1), wrote(3.5, 2, 1), wrote(4, 3, 2)})));
  EXPECT_TRUE(verdict.held());
  EXPECT_EQ(verdict.late_writes, 1);
}

TEST(Generations, CatchesAWriteThatWasNeverGranted) {
  EXPECT_THAT(broken(takeover_with({wrote(4, 1, 3)})), ElementsAre(2));
  EXPECT_THAT(broken({wrote(4, 1, 1)}), ElementsAre(2));
}

TEST(ResetFirst, CatchesALeaseTakenBeforeTheReset) {
  EXPECT_THAT(broken({grant(1, 0, 1), grant(44, 1, 2), down(44.1, 0, Why::kReset)}),
              ElementsAre(1, 3));
  EXPECT_THAT(broken({grant(1, 0, 1), grant(44, 1, 2)}), ElementsAre(1, 3));
  EXPECT_THAT(broken({grant(1, 0, 1), grant(44, 1, 2), down(44, 0, Why::kReset)}), IsEmpty());
}

TEST(ResetFirst, CatchesAnIdTakenBeforeTheReset) {
  EXPECT_THAT(broken({joined(-1, 0, 7), joined(44, 1, 7), down(45, 0, Why::kReset)}),
              ElementsAre(3, 6));
  EXPECT_THAT(broken({joined(-1, 0, 7), joined(45, 1, 7), down(45, 0, Why::kReset)}), IsEmpty());
}

TEST(OneLeader, CatchesATermThatRepeatsOrFalls) {
  EXPECT_THAT(broken({elected(1, 0, 3), ended(2, 0, 3), elected(3, 1, 3)}), ElementsAre(4));
  EXPECT_THAT(broken({elected(1, 0, 3), ended(2, 0, 3), elected(3, 1, 2)}), ElementsAre(4));
  EXPECT_THAT(broken({elected(1, 0, 3), ended(2, 0, 3), elected(3, 1, 4)}), IsEmpty());
}

TEST(OneLeader, KnowsAnElectionFromTheWorkload) {
  const Workload workload =
      workload_of(R"({"at":0, "do":"campaign", "hosts":"all", "election":"vm"})");
  EXPECT_THAT(broken({grant(1, 0, 3), ended(2, 0, 3), grant(3, 1, 3)}, &workload), ElementsAre(4));
}

std::vector<int> broken_in_cut(std::vector<Record> records, std::vector<DiskNumber> disks = {0, 2},
                               uint32_t disk_count = 3) {
  records.insert(records.end(),
                 {fault_on(10, 5, Outage{{1}, std::move(disks), disk_count}), fault_off(20, 5)});
  return broken(records);
}

TEST(Majority, CatchesAGrantWhollyWithinACut) {
  EXPECT_THAT(broken_in_cut({grant(11, 12, 1, 1)}), ElementsAre(5));
  EXPECT_THAT(broken_in_cut({grant(10, 19.999999, 1, 1)}), ElementsAre(5));
  EXPECT_THAT(broken_in_cut({grant(11, 12, 1, 1)}, {0}, 1), ElementsAre(5));
  EXPECT_THAT(broken_in_cut({grant(11, 12, 1, 1)}, {0, 1, 4}, 5), ElementsAre(5));
}

TEST(Majority, PassesAGrantThatCouldReachOne) {
  EXPECT_THAT(broken_in_cut({grant(11, 12, 2, 1)}), IsEmpty());
  EXPECT_THAT(broken_in_cut({grant(11, 12, 1, 1)}, {0}), IsEmpty());
  EXPECT_THAT(broken_in_cut({grant(11, 12, 1, 1)}, {0, 1}, 5), IsEmpty());
  EXPECT_THAT(broken_in_cut({grant(11, 20.001, 1, 1)}), IsEmpty());
}

TEST(Majority, PassesAnswersInFlightAndAFrozenClient) {
  EXPECT_THAT(broken_in_cut({grant(9.999, 10.001, 1, 1)}), IsEmpty());
  EXPECT_THAT(broken_in_cut({grant(5, 15, 1, 1)}), IsEmpty());
}

TEST(Majority, PassesABallotSharedWithAnEarlierCall) {
  const Record late = grant(10.001, 10.002, 1, 1);
  EXPECT_THAT(broken_in_cut({late, call(9, 10.002, 1, Outcome::kBusy)}), IsEmpty());
  EXPECT_THAT(broken_in_cut({late, call(9, 9.5, 1, Outcome::kBusy)}), ElementsAre(5));
  EXPECT_THAT(broken_in_cut({late, call(9, 10.002, 2, Outcome::kBusy)}), ElementsAre(5));
}

TEST(Majority, AddsUpFaultsOfDifferentKinds) {
  EXPECT_THAT(broken_in_cut({grant(11, 12, 1, 1), fault_on(3, 4, Outage{{}, {1}, 3})}, {0}),
              ElementsAre(5));
  EXPECT_THAT(broken_in_cut({grant(11, 25, 1, 1), fault_on(19, 6, Outage{{}, {0, 2}, 3})}),
              ElementsAre(5));
}

// Every disk has the first fault from 10 s to 20 s, and the second from 15 s on.
std::vector<int> broken_in_turn(Action first, Action second, Traffic traffic, double asked) {
  FaultRecord earlier = fault_on(10, 5, Outage{{}, {0, 1, 2}, 3});
  FaultRecord later = fault_on(15, 6, Outage{{}, {0, 1, 2}, 3, traffic});
  earlier.action = first;
  later.action = second;
  return broken({earlier, later, fault_off(20, 5), grant(asked, 21, 1, 1)});
}

TEST(Majority, PassesAWriteThatWaitedInAStallBeforeWritesWereCut) {
  EXPECT_THAT(broken_in_turn(Action::kStall, Action::kCut, Traffic::kWrites, 11), IsEmpty());
}

TEST(Majority, CatchesEveryOtherGrantInFaultsThatOverlap) {
  EXPECT_THAT(broken_in_turn(Action::kStall, Action::kCut, Traffic::kWrites, 16), ElementsAre(5));
  EXPECT_THAT(broken_in_turn(Action::kStall, Action::kCut, Traffic::kAll, 11), ElementsAre(5));
  EXPECT_THAT(broken_in_turn(Action::kCut, Action::kCut, Traffic::kWrites, 11), ElementsAre(5));
  EXPECT_THAT(broken_in_turn(Action::kStall, Action::kStall, Traffic::kWrites, 11), ElementsAre(5));
}

// The same for two cuts, of which the second is of only writes.
std::vector<int> broken_in_cuts(bool first_lands, bool second_lands, double asked, double granted) {
  return broken({fault_on(10, 5, Outage{{}, {0, 1, 2}, 3, Traffic::kAll, first_lands}),
                 fault_on(15, 6, Outage{{}, {0, 1, 2}, 3, Traffic::kWrites, second_lands}),
                 fault_off(20, 5), grant(asked, granted, 1, 1)});
}

TEST(Majority, PassesAWriteThatLandedBeforeWritesWereCut) {
  EXPECT_THAT(broken_in_cuts(true, false, 11, 21), IsEmpty());
}

TEST(Majority, CatchesEveryOtherGrantInACutOfReplies) {
  EXPECT_THAT(broken_in_cuts(true, false, 11, 12), ElementsAre(5));
  EXPECT_THAT(broken_in_cuts(true, false, 11, 19), ElementsAre(5));
  EXPECT_THAT(broken_in_cuts(true, false, 16, 21), ElementsAre(5));
  EXPECT_THAT(broken_in_cuts(true, true, 11, 21), ElementsAre(5));
  EXPECT_THAT(broken_in_cuts(false, true, 11, 21), ElementsAre(5));
  EXPECT_THAT(broken_in_cuts(false, false, 11, 21), ElementsAre(5));
}

TEST(Majority, ExcusesNoCutOfAWorkloadAsNoneHoldsReplies) {
  const auto after = [](std::string_view mode) {
    const Workload workload = workload_of(fmt::format(
        R"({{"at": 10, "do": "cut", "hosts": [1], "disks": "all", "for": 10, "mode": "{}"}}
           {{"at": 15, "do": "cut", "hosts": [1], "disks": "all", "for": 10, "only": "writes"}})",
        mode));
    return broken({fault_on(10, 2), fault_on(15, 3), grant(11, 21, 1, 1)}, &workload);
  };
  EXPECT_THAT(after("lose_replies"), ElementsAre(5));
  EXPECT_THAT(after("silent"), ElementsAre(5));
  EXPECT_THAT(after("error"), ElementsAre(5));
}

TEST(Majority, PassesAMajorityCollectedOneDiskAtATime) {
  EXPECT_THAT(broken_in_cut({grant(11, 25, 1, 1), fault_on(19, 6, Outage{{}, {0, 1}, 3})}),
              IsEmpty());
}

TEST(Majority, LiftsKilledDisksOneByOne) {
  const std::vector<Record> faults = {fault_on(1, 2, Outage{{}, {0, 1, 2}, 3}),
                                      fault_off(5, 2, Outage{{}, {0}, 3}),
                                      fault_off(9, 2, Outage{{}, {1}, 3})};
  EXPECT_THAT(broken({faults[0], faults[1], faults[2], grant(6, 7, 0, 1)}), ElementsAre(5));
  EXPECT_THAT(broken({faults[0], faults[1], faults[2], grant(10, 11, 0, 1)}), IsEmpty());
}

TEST(Majority, TakesFaultsFromTheWorkload) {
  const Workload workload = workload_of(R"({"at": 1, "do": "kill_disk", "disks": [0, 1]}
      {"at": 5, "do": "start_disk", "disks": [0, 1]}
      {"at": 10, "do": "cut", "hosts": "all", "disks": "all", "for": 10})");
  auto with = [&](const Record& result) {
    return broken({fault_on(1, 2), fault_on(5.5, 3), down(6, 2, Why::kKilled), fault_on(10, 4),
                   joined(11, 2, 9, 2), result},
                  &workload);
  };
  ResultRecord started_later = grant(12, 13, 2, 1);
  started_later.boot = 2;
  EXPECT_THAT(with(grant(2, 3, 0, 1)), ElementsAre(5));
  EXPECT_THAT(with(grant(5.1, 5.2, 0, 1)), IsEmpty());
  EXPECT_THAT(with(grant(12, 13, 0, 1)), ElementsAre(5));
  EXPECT_THAT(with(grant(12, 21, 0, 1)), IsEmpty());
  EXPECT_THAT(with(started_later), IsEmpty());
}

TEST(Majority, SaysWhenItCannotBeJudged) {
  FaultRecord fault = fault_on(1, 2);
  EXPECT_THAT(describe(check(history_of({fault}))), HasSubstr("not judged"));
  fault.action = Action::kStall;
  EXPECT_FALSE(check(history_of({fault})).majority_judged);
  fault.action = Action::kKillHost;
  EXPECT_TRUE(check(history_of({fault})).majority_judged);
}

TEST(DistinctIds, CatchesTwoRunningHostsWithOne) {
  EXPECT_THAT(broken({joined(1, 0, 7), joined(1, 1, 7)}), ElementsAre(6));
  EXPECT_THAT(
      broken({joined(1, 0, 7), down(2, 0, Why::kKilled), joined(3, 0, 7, 2), joined(4, 1, 7)}),
      ElementsAre(6));
  EXPECT_THAT(
      broken({joined(1, 0, 7), joined(1, 1, 8), down(2, 0, Why::kStopped), joined(3, 2, 7)}),
      IsEmpty());
}

TEST(DistinctIds, PassesADaemonThatJoinsAgain) {
  EXPECT_THAT(broken({joined(1, 0, 7), joined(5, 0, 7)}), IsEmpty());
  EXPECT_THAT(broken({joined(1, 0, 7), joined(5, 0, 8), joined(60, 1, 7)}), IsEmpty());
  EXPECT_THAT(broken({joined(1, 0, 7), joined(5, 0, 7), joined(60, 1, 7)}), ElementsAre(6));
}

TEST(Verdict, NamesThePromiseTheLeaseAndTheRecords) {
  const std::string text =
      describe(check(history_of({grant(1, 0, 1), ended(6, 0, 1), grant(5, 3, 2)})));
  EXPECT_THAT(text,
              HasSubstr(R"(promise 1: lease "vm" was granted to host 3 while host 0 held it)"));
  EXPECT_THAT(text, HasSubstr(to_json(ended(6, 0, 1))));
}

TEST(Verdict, KeepsTheFirstBreachesAndCountsTheRest) {
  History history;
  for (HostNumber host = 0; host <= 100; ++host) history.add(joined(1, host, 7));
  const Verdict verdict = check(history);
  EXPECT_EQ(verdict.counts[5], 100);
  EXPECT_EQ(verdict.breaches.size(), kBreachesKept);
}

// Compares the sweep with the definition, pair by pair.
TEST(OneHolder, AgreesWithBruteForce) {
  std::mt19937 random(7);
  std::array<int, 2> seen{};
  for (int round = 0; round < 3000; ++round) {
    History history;
    std::vector<std::pair<int, int>> spans;
    bool overlap = false;
    for (HostNumber host = 0; host < 4; ++host) {
      const int from = random() % 20;
      const int release = from + 1 + random() % 6;
      const int death = from + 1 + random() % 6;
      history.add(grant(from, host, host + 1));
      history.add(ended(release, host, host + 1));
      history.add(down(death, host, Why::kKilled));
      const int until = std::min(release, death);
      for (auto [start, end] : spans) overlap |= start < until && from < end;
      spans.emplace_back(from, until);
    }
    ASSERT_EQ(check(history).counts[0] > 0, overlap) << "round " << round;
    ++seen[overlap];
  }
  EXPECT_THAT(seen, testing::Each(testing::Gt(300)));
}

}  // namespace
}  // namespace tenure::judge
