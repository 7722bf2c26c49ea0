#include "judge/report/report.h"

#include <gmock/gmock.h>

#include "judge/files/json_text.h"
#include "judge/test_records.h"

namespace tenure::judge {
namespace {

Report report_of(const std::string& events, const std::vector<Record>& records) {
  const Workload workload = parse_workload(R"({"hosts": 4, "disks": 1, "duration": 99})"
                                           "\n" +
                                           events)
                                .value();
  const History history = history_of(records);
  return make_report(workload, history, check(history, &workload));
}

TEST(Report, CountsWaitsFromTheEvent) {
  std::vector<Record> records;
  for (int i = 1; i <= 200; ++i) records.emplace_back(grant(10.5, 10 + i, i % 3 == 0, i));
  const Json tag =
      report_of(R"({"at":10, "do":"acquire", "hosts":[0], "leases":["vm"], "tag":"t"})",
                records)["tags"]["t"];
  EXPECT_EQ(tag["wait"], (Json{{"count", 200}, {"p50", 100}, {"p99", 198}, {"worst", 200}}));
  EXPECT_EQ(tag["last_grant"], 210);
  EXPECT_EQ(tag["most_grants_to_one_host"], 134);
}

TEST(Report, ABadFiveSecondsShowsThoughTheWholeRunIsQuick) {
  std::string events;
  std::vector<Record> records;
  for (Line i = 0; i < 900; ++i) {
    const double at = i / 10.0;
    events +=
        fmt::format(R"({{"at":{}, "do":"acquire", "hosts":[0], "leases":["vm"]}})", at) + "\n";
    records.emplace_back(call(at, at + (i == 444 ? 3 : 0.5), 0, Outcome::kBusy, i + 2));
  }
  const Json tag = report_of(events, records)["tags"][""];
  EXPECT_EQ(tag["answer_wait"]["p99"], 0.5);
  EXPECT_EQ(tag["worst_p99_in_5s"], 3);
}

TEST(Report, CountsRequestsWithNoResultOnHostsThatWereUp) {
  const Json tag = report_of(R"({"at": 5, "do": "kill_host", "hosts": [0]}
      {"at": 5, "do": "acquire", "hosts": "all", "leases": ["vm", "b"]}
      {"at": 100, "do": "acquire", "hosts": [1], "leases": ["never issued"]})",
                             {down(5.01, 0, Why::kKilled), down(4, 3, Why::kReset),
                              call(5, 6, 1, Outcome::kBusy, 3)})["tags"][""];
  EXPECT_EQ(tag["requests"], 4);
  EXPECT_EQ(tag["busy"], 1);
  EXPECT_EQ(tag["no_result"], 3);
  EXPECT_EQ(tag["wait"]["p50"], nullptr);
}

TEST(Report, CountsTheLeasesThatRestartsKeptAndLost) {
  const Json restarts = report_of(
      R"({"at": 0, "do": "acquire", "hosts": [0, 1], "leases": ["vm", "b", "c", "d", "e"]}
      {"at": 5, "do": "kill_daemon", "hosts": [0, 1], "for": 1})",
      {grant(0, 1, 0, 1, 2, "vm"), grant(0, 1, 0, 1, 2, "b"), grant(0, 1, 0, 1, 2, "c"),
       grant(0, 1, 1, 1, 2, "d"), grant(0, 9, 0, 1, 2, "e"), fault_on(5, 3),
       ResumedRecord{7s, 0, 1}, call(8, 9, 2, Outcome::kBusy), grant(8, 9, 2, 2, 2, "b"),
       call(2, 3, 2, Outcome::kBusy, 2, "c"), down(40, 1, Why::kReset)})["restarts"];
  EXPECT_EQ(restarts["count"], 1);
  EXPECT_EQ(restarts["worst"], 2);
  EXPECT_EQ(restarts["leases_held"], 4);
  EXPECT_EQ(restarts["leases_lost"], 2);
  EXPECT_EQ(restarts["leases_lost_in_resets"], 1);
  EXPECT_EQ(restarts["leases_confirmed"], 1);
}

TEST(Report, AShareIsLostToAWriterButNotToAnotherReader) {
  for (const bool writer_comes : {false, true}) {
    std::vector grants{grant(1, 0, 1), grant(6, 1, 2), grant(7, 2, 3)};
    grants[0].shared = grants[1].shared = true;
    grants[2].shared = !writer_comes;
    const Json restarts = report_of(R"({"at": 5, "do": "kill_daemon", "hosts": [0], "for": 1})",
                                    {grants[0], grants[1], grants[2], fault_on(5, 2)})["restarts"];
    EXPECT_EQ(restarts["leases_lost"], writer_comes ? 1 : 0);
  }
}

TEST(Report, TimesAFailoverFromItsCauseToTheLastLease) {
  Report report = report_of(
      R"({"at": 0, "do": "acquire", "hosts": [0], "leases": ["vm", "b", "c"]}
      {"at": 10, "do": "cut", "hosts": [0], "disks": "all", "for": 99}
      {"at": 20, "do": "cut", "hosts": [2], "disks": "all", "for": 1})",
      {grant(0, 1, 0, 1), grant(0, 1, 0, 1, 2, "b"), grant(0, 1, 0, 1, 2, "c"), fault_on(10, 3),
       fault_on(20, 4), down(45, 0, Why::kReset), grant(9, 55, 1, 2), grant(9, 56, 1, 2, 2, "b")});
  EXPECT_EQ(report["failovers"]["worst"], 46);
  EXPECT_EQ(report["failovers"]["leases_not_held_again"], 1);
  EXPECT_EQ(report["failovers"]["each"][0]["cause_line"], 3);
  EXPECT_EQ(report["resets"], Json::parse(R"([{"host": 0, "boot": 1, "t": 45}])"));
  EXPECT_THAT(summarize(report), testing::HasSubstr("resets: 1, host 0 at 45.00 s\n"));
}

TEST(Report, TimesJoinsAndCountsSkips) {
  Report report = report_of(R"({"at": 3, "do": "start_host", "hosts": [0, 1, 2]})",
                            {joined(-1, 0, 1), StartedRecord{3100ms, 0, 2, 2}, joined(7, 0, 5, 2),
                             StartedRecord{3s, 1, 2, 2}, SkippedRecord{3s, 2, 2}});
  EXPECT_EQ(report["joins"]["worst"], 4);
  EXPECT_EQ(report["joins"]["never_joined"], 1);
  EXPECT_EQ(report["skipped"]["events_by_kind"]["start_host"], 1);
}

TEST(Report, TimesOnlyReleasesThatHadAWaiter) {
  const Json gaps = report_of("", {grant(1, 0, 1), ended(2, 0, 1), grant(1.5, 2.25, 1, 2),
                                   ended(3, 1, 2), grant(8, 9, 2, 3)})["release_to_grant"];
  EXPECT_EQ(gaps["count"], 1);
  EXPECT_EQ(gaps["worst"], 0.25);
}

TEST(Report, TimesHandovers) {
  Report report =
      report_of(R"({"at": 0, "do": "acquire", "hosts": [0], "leases": ["vm"]}
      {"at": 5, "do": "handover", "from": 0, "to": 1, "leases": ["vm"]}
      {"at": 7, "do": "handover", "from": 1, "to": 2, "leases": ["vm"]})",
                {grant(1, 0, 1), ended(5.25, 0, 1), grant(5, 6, 1, 2, 3), ended(7, 1, 2),
                 call(7, 8, 2, Outcome::kTimeout, 4), grant(7, 9, 1, 3, 0)});
  EXPECT_EQ(report["handovers"]["wait"]["worst"], 1);
  EXPECT_EQ(report["handovers"]["pause"]["worst"], 0.75);
  EXPECT_EQ(report["handovers"]["failed"], 1);
  EXPECT_EQ(report["handovers"]["taken_back"], 1);
  EXPECT_EQ(report["release_to_grant"]["count"], 0);
}

TEST(Report, CountsACutInUnlessTheOfferHadEnded) {
  const std::string events = R"({"at": 0, "do": "acquire", "hosts": [0], "leases": ["vm"]}
      {"at": 5, "do": "handover", "from": 0, "to": 1, "leases": ["vm"]}
      {"at": 5, "do": "acquire", "hosts": [2], "leases": ["vm"], "wait": 9})";
  const std::string release = R"(
      {"at": 6, "do": "release", "hosts": [0], "leases": ["vm"]})";
  std::vector<Record> records{grant(1, 0, 1), ended(5.25, 0, 1), grant(5, 7, 2, 2, 4),
                              call(5, 8, 1, Outcome::kBusy, 3)};
  EXPECT_EQ(report_of(events, records)["handovers"]["cut_in"], 1);
  EXPECT_EQ(report_of(events + release, records)["handovers"]["cut_in"], 0);
  records.emplace_back(down(6, 0, Why::kKilled));
  EXPECT_EQ(report_of(events, records)["handovers"]["cut_in"], 0);
}

TEST(Report, SumsIoFromTimeZero) {
  Json disk = report_of("", {IoRecord{2s, 0, 3, 0, 300, 0}, IoRecord{1s, 0, 1, 2, 100, 50},
                             IoRecord{-1s, 0, 9, 9, 9, 9}})["io"][0];
  EXPECT_EQ(disk["read_bytes"], 400);
  EXPECT_EQ(disk["per_second"]["reads"], 2);
  EXPECT_EQ(disk["peak"]["writes"], 2);
  EXPECT_EQ(disk["series"]["read_bytes"], Json({100, 300}));
}

}  // namespace
}  // namespace tenure::judge
