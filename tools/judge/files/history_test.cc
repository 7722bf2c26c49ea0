#include "judge/files/history.h"

#include <gmock/gmock.h>

#include <sstream>

namespace tenure::judge {
namespace {

TEST(History, WritesEveryRecordAsItWasRead) {
  const std::string text =
      R"({"ev":"started","t":1.5,"host":1,"boot":2,"line":3}
{"ev":"joined","t":-2.000001,"host":1,"boot":2,"host_id":7}
{"ev":"down","t":3.0,"host":1,"boot":2,"why":"reset"}
{"ev":"result","t":2.0,"line":4,"asked":1.0,"host":1,"boot":2,"lease":"é\"\n","outcome":"granted",)"
      R"("generation":18446744073709551615,"election":true}
{"ev":"result","t":2.0,"line":4,"asked":1.0,"host":1,"boot":2,"lease":"a","outcome":"busy",)"
      R"("reason":"held"}
{"ev":"ended","t":4.0,"host":1,"boot":2,"lease":"a","generation":5}
{"ev":"write","t":4.0,"disk":2,"seq":9,"lease":"a","generation":5}
{"ev":"fault","t":5.0,"line":6,"state":"on","action":"cut","hosts":[1],"disks":[0,2],"disk_count":3}
{"ev":"fault","t":5.0,"line":7,"state":"on","disks":[1],"disk_count":3,"only":"writes","lands":true}
{"ev":"fault","t":6.0,"line":6,"state":"off"}
{"ev":"skipped","t":6.0,"line":7,"host":0}
{"ev":"io","t":7.0,"disk":1,"reads":1,"writes":2,"read_bytes":3,"written_bytes":4}
{"ev":"end","t":8.0}
)";
  auto history = parse_history(text);
  ASSERT_TRUE(history) << history.error();
  EXPECT_EQ(history->joins.at(0).t, -2'000'001us);
  std::ostringstream out;
  write_history(*history, out);
  EXPECT_EQ(out.str(), text);
}

TEST(History, PassesOverWhatOtherToolsAdd) {
  auto history = parse_history(R"({"ev": "remark"})"
                               "\r\n"
                               R"({"ev": "end", "t": 1, "by": "x"})");
  ASSERT_TRUE(history) << history.error();
  EXPECT_EQ(history->unknown_records, 1);
  EXPECT_TRUE(history->end);
}

TEST(History, RefusesARecordThatItCannotJudge) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"t": 1})", R"("ev" is missing)"},
      {R"({"ev": "end"})", R"("t" is missing)"},
      {R"({"ev": "down", "t": 1, "host": 0, "bo)", "not one JSON value"},
      {R"({"ev": "fault", "t": 1, "line": 2, "state": "up"})", R"(unknown "state")"},
      {R"({"ev":"fault", "t":1, "line":2, "state":"on", "disks":[3], "disk_count":3})", "disk 3"},
      {R"({"ev": "result", "t": 1, "line": 2, "asked": 0, "host": 0, "boot": 1, "lease": "a", )"
       R"("outcome": "granted"})",
       R"("generation" is missing)"},
  };
  for (const auto& [line, cause] : cases) {
    auto history = parse_history("\n" + line);
    ASSERT_FALSE(history) << line;
    EXPECT_THAT(history.error(), testing::StartsWith("line 2: " + cause));
  }
}

}  // namespace
}  // namespace tenure::judge
