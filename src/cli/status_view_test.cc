#include "cli/status_view.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace tenure::cli {
namespace {

using testing::HasSubstr;

Status with_disks(const std::vector<std::string>& states) {
  Status status{.host_name = "a", .state = "joined"};
  for (const std::string& state : states) status.disks.push_back({"nbd://x", state});
  return status;
}

TEST(StatusView, TheFirstLineSaysHowTheClusterIs) {
  EXPECT_THAT(status_as_text(with_disks({"ok", "ok", "ok"})), HasSubstr("healthy"));
  EXPECT_THAT(status_as_text(with_disks({"ok", "stale", "ok"})), HasSubstr("degraded: 2 of 3"));
  EXPECT_THAT(status_as_text(with_disks({"ok", "empty", "unreachable"})),
              HasSubstr("unavailable: 1 of 3"));
}

TEST(StatusView, NamesStayText) {
  const std::string name = "a\n\x1b[2J\u009b{}\"é";
  Status status = with_disks({"ok"});
  status.leases = {{name, {{name}}}};
  EXPECT_THAT(status_as_text(status), HasSubstr(R"(a\x0a\x1b[2J\u009b{}"é)"));
  EXPECT_THAT(status_as_text(status), testing::Not(HasSubstr("\x1b")));
  EXPECT_EQ(nlohmann::json::parse(status_as_json(status))["leases"][0]["name"], name);
}

}  // namespace
}  // namespace tenure::cli
