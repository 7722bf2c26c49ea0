#include "judge/commands.h"

#include <gmock/gmock.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <fstream>

#include "base/test_folder.h"
#include "judge/files/json_text.h"
#include "judge/test_records.h"

namespace tenure::judge {
namespace {

class Commands : public testing::Test {
 protected:
  std::string path(const char* name) const { return folder_ / name; }

  std::string save(const std::vector<Record>& records) const {
    std::ofstream out(path("history.jsonl"));
    write_history(history_of(records), out);
    return path("history.jsonl");
  }

  static int run(const std::string& arguments) {
    CLI::App app;
    int exit_code = -1;
    add_commands(app, exit_code);
    app.parse(arguments);
    return exit_code;
  }

 private:
  TempFolder folder_;
};

TEST_F(Commands, CheckExitsWithTheVerdict) {
  EXPECT_EQ(run("check " + save({grant(1, 0, 1), EndRecord{9s}})), 0);
  EXPECT_EQ(run("check " + save({grant(1, 0, 1), grant(2, 1, 2), EndRecord{9s}})), 1);
  EXPECT_EQ(run("check " + save({grant(1, 0, 1), grant(2, 1, 2)})), 2);
  EXPECT_EQ(run("check " + path("missing")), 2);
}

TEST_F(Commands, CheckFindsTheWorkloadBesideTheHistory) {
  const std::string history = save({fault_on(1, 2), grant(2, 3, 0, 1), EndRecord{9s}});
  EXPECT_EQ(run("check " + history), 0);
  std::ofstream(path("workload.jsonl")) << R"({"hosts": 1, "duration": 9}
      {"at": 1, "do": "stall", "disks": "all", "for": 5})";
  EXPECT_EQ(run("check " + history), 1);
  EXPECT_EQ(run("check " + history + " --workload " + path("missing")), 2);
}

TEST_F(Commands, ReportReadsWhatGenerateWrote) {
  ASSERT_EQ(run("generate cold-start --hosts 2 --leases 6 --iops 70 --out " + path("w")), 0);
  EXPECT_EQ(read_workload(path("w"))->cluster.disk, (DiskSpeed{0.5, 0.2, 70, 1000}));
  const std::string history = save({grant(1, 0, 1), EndRecord{9s}});
  ASSERT_EQ(run("report " + path("w") + " " + history + " --out " + path("report.json")), 0);
  EXPECT_EQ(Json::parse(std::ifstream(path("report.json")))["tags"]["cold-start"]["no_result"], 5);
  EXPECT_EQ(run("report " + path("w") + " " + history + " --out " + path("no/folder")), 2);
}

}  // namespace
}  // namespace tenure::judge
