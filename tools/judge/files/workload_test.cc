#include "judge/files/workload.h"

#include <gmock/gmock.h>

#include <sstream>

namespace tenure::judge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kCluster = R"({"hosts": 4, "disks": 3, "duration": 60})";

constexpr std::string_view kEveryEvent =
    R"({"hosts": 8, "disks": 3, "seed": 9, "duration": 120, "down": [3], "timers": "fast", )"
    R"("disk": {"latency_ms": 0.5, "iops": 50000, "queue": "two-lane"}}
{"at": 0, "do": "acquire", "hosts": [7], "leases": ["a", "-\"é\\{}"], "write_every": 0.5}
{"at": 0, "do": "acquire", "hosts": "all", "leases": ["b"], "wait": 9, "hold": 0, "together": true, "shared": true}
{"at": 1, "do": "release", "hosts": [7], "leases": ["a"], "tag": "t"}
{"at": 1, "do": "handover", "from": 7, "to": 2, "leases": ["a"]}
{"at": 1.000001, "do": "campaign", "hosts": [1, 2], "election": "e", "hold": 3}
{"at": 2, "do": "kill_host", "hosts": [7], "after_renewal": true}
{"at": 2, "do": "start_host", "hosts": [7], "state": {"clone_of": 1}, "host_id": 5}
{"at": 2, "do": "start_host", "hosts": [3], "state": "empty", "clock_rate": 1.001}
{"at": 2, "do": "stop_host", "hosts": [3]}
{"at": 3, "do": "freeze_host", "hosts": [1], "for": 4, "only": "clients"}
{"at": 3, "do": "kill_daemon", "hosts": [1]}
{"at": 3, "do": "cut", "hosts": [1], "disks": [0, 2], "for": 4, "mode": "lose_replies"}
{"at": 3, "do": "stall", "disks": "all", "for": 15, "only": "writes"}
{"at": 3, "do": "slow", "disks": [1], "for": 5, "mib_s": 10}
{"at": 4, "do": "snapshot_disk", "disks": [1]}
{"at": 4, "do": "kill_disk", "disks": [1]}
{"at": 4, "do": "start_disk", "disks": [1], "state": "snapshot"}
{"at": 4, "do": "repair_disk", "disks": [1]}
{"at": 4, "do": "corrupt", "disks": [1], "sector": 77}
)";

std::string error_of(const std::string& text) {
  auto workload = parse_workload(text);
  return workload ? "accepted" : workload.error();
}

TEST(Workload, ReadsEveryKindOfEvent) {
  auto workload = parse_workload(kEveryEvent);
  ASSERT_TRUE(workload) << workload.error();
  EXPECT_EQ(workload->cluster, (Cluster{8,
                                        3,
                                        9,
                                        120s,
                                        {.latency_ms = 0.5, .iops = 50000},
                                        QueuePolicy::kTwoLane,
                                        {3},
                                        "fast",
                                        *Timers::profile("fast")}));
  auto line = [&](Line number) { return *workload->event_at(number); };
  EXPECT_EQ(line(2),
            (Event{.line = 2, .hosts = {7}, .leases = {"a", "-\"é\\{}"}, .write_every = 500ms}));
  EXPECT_EQ(line(3), (Event{.line = 3,
                            .all_hosts = true,
                            .leases = {"b"},
                            .wait = 9s,
                            .hold = 0s,
                            .together = true,
                            .shared = true}));
  EXPECT_EQ(line(5), (Event{.line = 5,
                            .at = 1s,
                            .action = Action::kHandover,
                            .leases = {"a"},
                            .wait = 30s,
                            .from = 7,
                            .to = 2}));
  EXPECT_EQ(line(6).at, 1'000'001us);
  EXPECT_THAT(line(6).leases, ElementsAre("e"));
  EXPECT_TRUE(line(7).after_renewal);
  EXPECT_EQ(line(8), (Event{.line = 8,
                            .at = 2s,
                            .action = Action::kStartHost,
                            .hosts = {7},
                            .host_id = 5,
                            .host_state = HostState::kClone,
                            .clone_of = 1}));
  EXPECT_EQ(line(9).host_state, HostState::kEmpty);
  EXPECT_EQ(line(11).only, Frozen::kClients);
  EXPECT_EQ(line(12).length, std::nullopt);
  EXPECT_EQ(line(13).mode, CutMode::kLoseReplies);
  EXPECT_THAT(line(14).disks, ElementsAre(0, 1, 2));
  EXPECT_EQ(line(15).speed, (DiskSpeed{.mib_s = 10}));
  EXPECT_EQ(line(18).disk_state, DiskState::kSnapshot);
  EXPECT_EQ(line(20).sector, 77);
}

TEST(Workload, ReadsBackWhatItWrites) {
  const Workload workload = *parse_workload(kEveryEvent);
  std::ostringstream text;
  write_workload(workload, text);
  EXPECT_EQ(parse_workload(text.str()), workload);
}

TEST(Workload, TakesFilesAsPeopleSaveThem) {
  auto workload = parse_workload(
      "\xEF\xBB\xBF\r\n" + kCluster + "\r\n \t\r\n\n" +
      R"( {"at": 1, "do": "release", "hosts": [2.0, 1, 2], "leases": ["a", "a"], "tag": null})");
  ASSERT_TRUE(workload) << workload.error();
  EXPECT_THAT(
      workload->events,
      ElementsAre(Event{
          .line = 5, .at = 1s, .action = Action::kRelease, .hosts = {2, 1}, .leases = {"a"}}));
  EXPECT_EQ(workload->event_at(4), nullptr);
}

TEST(Workload, TakesShortTimers) {
  auto workload = parse_workload(R"({"hosts":1, "duration":1, "timers": {"renew":1, "fence":10}})");
  ASSERT_TRUE(workload) << workload.error();
  EXPECT_EQ(workload->cluster.timers, Timers::custom(1s, 10s));
}

TEST(Workload, RefusesABadClusterLine) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "the workload is empty"},
      {R"({"at": 0, "do": "stop_host", "hosts": [0]})", "must describe the cluster"},
      {R"({"hosts": 2})", R"("duration" is missing)"},
      {R"({"hosts": 0, "duration": 1})", R"("hosts" must be from 1 to 8192)"},
      {R"({"hosts": 2, "disks": 0, "duration": 1})", R"("disks" must be from 1 to 5)"},
      {R"({"hosts": 2, "duration": 1, "down": [2]})", "host 2 is out of range"},
      {R"({"hosts": 2, "duration": 1, "timers": "hasty"})", "unknown timer profile"},
      {R"({"hosts": 2, "duration": 1, "timers": {"renew": 5, "fence": 6}})", "at least 13.5 s"},
      {R"({"hosts": 2, "duration": 1, "disk": {"iop": 5}})", R"(takes no field "iop")"},
      {R"({"hosts": 2, "duration": 1, "disk": {"iops": 0}})", R"("iops" must be from)"},
  };
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(error_of(line), AllOf(testing::StartsWith("line 1: "), HasSubstr(cause)));
  }
}

TEST(Workload, RefusesABadEventByLine) {
  const std::string acquire = R"({"at": 5, "do": "acquire", "hosts": [1], )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "not one JSON value"},
      {"{} {}", "not one JSON value"},
      {"[1]", "not a JSON object"},
      {acquire + "\"leases\": [\"\xFF\"]}", "UTF-8"},
      {R"({"at": 5})", R"("do" is missing)"},
      {R"({"at": 5, "do": "aquire"})", R"(unknown "do" "aquire")"},
      {R"({"do": "stop_host", "hosts": [1]})", R"("at" is missing)"},
      {R"({"at": "5", "do": "stop_host", "hosts": [1]})", R"("at" must be a number of seconds)"},
      {R"({"at": 1e300, "do": "stop_host", "hosts": [1]})", "at most a billion"},
      {R"({"at": 4.9, "do": "stop_host", "hosts": [1]})", "time goes backwards"},
      {R"({"at": 5, "at": 6, "do": "stop_host", "hosts": [1]})", R"("at" is given twice)"},
      {R"({"at": 5, "do": "stop_host", "hosts": [4]})", "host 4 is out of range"},
      {R"({"at": 5, "do": "stop_host", "hosts": [-1]})", "a whole number"},
      {R"({"at": 5, "do": "stop_host", "hosts": [1.5]})", "a whole number"},
      {R"({"at": 5, "do": "stop_host", "hosts": [4294967296]})", "at most 4294967295"},
      {R"({"at": 5, "do": "stop_host", "hosts": 1})", R"(a list of numbers or "all")"},
      {R"({"at": 5, "do": "stop_host", "host": [1]})",
       R"(no field "host", and "hosts" is missing)"},
      {R"({"at": 5, "do": "stall", "disks": [3], "for": 1})", "disk 3 is out of range"},
      {R"({"at": 5, "do": "stall", "disks": [0]})", R"("for" is missing)"},
      {R"({"at": 5, "do": "cut", "hosts": [0], "disks": [0], "for": 1, "mode": "x"})",
       "use one of silent"},
      {R"({"at": 5, "do": "freeze_host", "hosts": [0], "for": 1, "only": ""})",
       "use one of daemon"},
      {R"({"at": 5, "do": "start_host", "hosts": [0], "state": {"clone_of": 9}})", "host 9 is out"},
      {R"({"at": 5, "do": "start_host", "hosts": [0], "host_id": 0})",
       R"("host_id" must be from 1)"},
      {R"({"at": 5, "do": "handover", "from": 1, "to": 1, "leases": ["a"]})", "the same host"},
      {R"({"at": 5, "do": "campaign", "hosts": [0], "election": ""})", "name is empty"},
      {acquire + R"("leases": [""]})", "name is empty"},
      {acquire + R"("leases": [")" + std::string(256, 'x') + R"("]})", "256 bytes long"},
      {acquire + R"("leases": "a"})", R"("leases" must be a list)"},
      {acquire + R"("leases": ["a"], "wiat": 1})", R"(acquire takes no field "wiat")"},
      {acquire + R"("leases": ["a"], "wait": -1})", R"("wait" must not be negative)"},
      {acquire + R"("leases": ["a"], "write_every": 0})", R"("write_every" must be above 0)"},
      {acquire + R"("leases": ["a"], "together": 1})", "true or false"},
  };
  const std::string start = kCluster + "\n\n" + acquire + R"("leases": ["a"]})" + "\n";
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(error_of(start + line), AllOf(testing::StartsWith("line 4: "), HasSubstr(cause)));
  }
}

TEST(Workload, SaysWhyAFileCannotBeRead) {
  EXPECT_EQ(read_workload("/no/such/file").error(), "/no/such/file: No such file or directory");
  EXPECT_EQ(read_workload("/").error(), "/: Is a directory");
}

TEST(Workload, PlacesImagesByCrc32) { EXPECT_EQ(image_disk("123456789", 1000), 0xCBF43926 % 1000); }

}  // namespace
}  // namespace tenure::judge
