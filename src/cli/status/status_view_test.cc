#include "cli/status/status_view.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cli/status/disk_loss.h"
#include "cli/status/status_json.h"

namespace tenure::cli {
namespace {

using testing::HasSubstr;

std::string text_of(const Status& status, const StatusStyle& style = {}) {
  return status_as_text(status, health_of(status), style);
}

Status with_disks(const std::vector<std::string>& states) {
  Status status{.host_name = "a", .state = "joined"};
  for (const std::string& state : states) status.disks.push_back({"nbd://x", state});
  return status;
}

TEST(StatusView, TheFirstLineSaysHowTheClusterIs) {
  EXPECT_THAT(text_of(with_disks({"ok", "ok", "ok"})), HasSubstr("healthy"));
  EXPECT_THAT(text_of(with_disks({"ok", "stale", "ok"})), HasSubstr("degraded: 2 of 3"));
  EXPECT_THAT(text_of(with_disks({"ok", "empty", "unreachable"})),
              HasSubstr("unavailable: 1 of 3"));
}

TEST(DiskLoss, CountsWhatEachHostWouldHaveLeftOfFiveDisks) {
  Status status = with_disks({"ok", "ok", "ok", "stale", "ok"});
  status.hosts = {{.name = "one", .state = "live", .lacks = {1}},
                  {.name = "two", .state = "live", .lacks = {1, 2}},
                  {.name = "dead", .state = "dead", .lacks = {1, 2, 3}}};
  EXPECT_THAT(loss_of_disk(status, 0).reset, testing::ElementsAre("two"));
  EXPECT_THAT(loss_of_disk(status, 2).reset, testing::IsEmpty());
  EXPECT_THAT(loss_of_disk(status, 2).unfit, testing::ElementsAre(3));

  status.disks[4].state = "unverified";
  EXPECT_THAT(loss_of_disk(status, 2).unfit, testing::ElementsAre(3, 4));
}

TEST(DiskLoss, OfTheOnlyDiskResetsEveryHost) {
  Status status = with_disks({"ok"});
  status.hosts = {{.name = "a", .state = "live"}};
  EXPECT_THAT(loss_of_disk(status, 0).reset, testing::ElementsAre("a"));
}

TEST(StatusView, NamesStayText) {
  const std::string name = "a\n\x1b[2J\u009b{}\"é";
  Status status = with_disks({"ok"});
  status.leases = {{name, {{name}}}};
  EXPECT_THAT(text_of(status), HasSubstr(R"(a\x0a\x1b[2J\u009b{}"é)"));
  EXPECT_THAT(text_of(status), testing::Not(HasSubstr("\x1b")));
  EXPECT_EQ(nlohmann::json::parse(
                as_page(status_as_json(status, health_of(status))))["leases"][0]["name"],
            name);
}

// K624.
TEST(StatusView, ThisHostHasOneTimeToItsExpiry) {
  Status status = with_disks({"ok"});
  status.host_id = 1;
  status.timers = {1, 20, 22};
  status.renewed_ago_s = 0.1;
  status.hosts = {{.id = 1, .name = "a", .state = "live", .renewed_ago_s = 0.1, .expiry_s = 20.4}};
  EXPECT_THAT(text_of(status), HasSubstr("expires in 19.9 s"));
  EXPECT_THAT(text_of(status), testing::Not(HasSubstr("20.3 s")));
  const Json json = status_as_json(status, health_of(status));
  EXPECT_EQ(json["hosts"][0]["expires_in"], json["expires_in"]);
}

// K622.
TEST(StatusView, AClusterIsHealthyOnlyIfNoGuestIsKnownToBeDown) {
  const Health well = health_of(with_disks({"ok"}));
  std::vector<LostLease> lost{{.name = "a lock"}};
  EXPECT_EQ(with_guests(well, GuestsDown::among(lost)).word, "healthy");
  EXPECT_EQ(with_guests(well, tl::unexpected(Error{ErrorCode::kUnavailable})).word, "degraded");

  lost.resize(7, {.name = "vm", .defined = Defined::kChanging});
  const Health health = with_guests(well, GuestsDown::among(lost));
  EXPECT_EQ(health.word, "degraded");
  EXPECT_THAT(health.why, HasSubstr("6 guests are down (vm, vm, vm, vm and 2 more)"));
}

// Every host renewed 4 s ago, and holds `each` leases.
Status crowd(uint32_t hosts, uint32_t each) {
  Status status = with_disks({"ok", "ok", "ok"});
  status.host_id = 1;
  status.timers = {10, 38, 44};
  for (uint32_t id = 1; id <= hosts; ++id) {
    const std::string name = fmt::format("hv-{}", id);
    status.hosts.push_back({id, 1, name, "live", 4});
    for (uint32_t n = 0; n < each; ++n)
      status.leases.push_back({fmt::format("vm-{}-{}", id, n), {{name, id, 1, 7}}});
  }
  return status;
}

size_t lines_of(const std::string& text) { return std::ranges::count(text, '\n'); }

TEST(StatusView, ALargeClusterShowsOnlyTheHostsThatMatter) {
  Status status = crowd(800, 75);
  status.hosts[500].renewed_ago_s = 20;
  status.hosts[600].renewed_ago_s = 40;
  status.hosts[700] = {701, 1, "gone", "dead", 600};
  const std::string text = text_of(status);
  EXPECT_LT(lines_of(text), 24);
  EXPECT_THAT(text, HasSubstr("799 live (2 late), 1 dead"));
  EXPECT_THAT(text, HasSubstr(R"(
1     live      4.0 s ago      34.0 s      75  ?        hv-1
601   late      ~40 s ago      passed      75  ?        hv-601
501   late      ~20 s ago       ~18 s      75  ?        hv-501
701   dead    ~10 min ago           -      75  ?        gone
Not shown: 796 hosts.)"));
  EXPECT_THAT(text, HasSubstr("Not shown: 60000 leases."));
  EXPECT_GT(lines_of(text_of(status, {SIZE_MAX})), 60'800);

  for (Status::Host& host : status.hosts) host.renewed_ago_s = 30;
  EXPECT_LT(lines_of(text_of(status)), 50);
}

TEST(StatusView, HealthNamesTheHostsThatLackADiskOrAreSilent) {
  Status status = crowd(800, 0);
  EXPECT_EQ(health_of(status).word, "healthy");
  status.hosts[600] = {601, 1, "gone", "dead", 600, {0}};
  EXPECT_EQ(health_of(status).word, "healthy");

  status.hosts[500].lacks = {1};
  EXPECT_THAT(text_of(status),
              HasSubstr("degraded: 3 of 3 disks are ok here; hv-501 lacks disk 1"));
  EXPECT_THAT(text_of(status), HasSubstr("hv-501  lacks disk 1\n"));
  for (size_t host = 100; host < 200; ++host) status.hosts[host].lacks = {2};
  status.hosts[700].renewed_ago_s = 20;
  EXPECT_THAT(health_of(status).why, HasSubstr("hv-104 and 96 more lack disk 2; hv-701 is silent"));
}

// K406.
TEST(DiskLoss, IsNotHarmlessBesideADiskThatIsTooSlowForTheTimers) {
  Status status = crowd(3, 0);
  for (Status::Host& host : status.hosts) host.renewed_ago_s = 0;
  for (const auto& [expiry, latency] : {std::pair(5.5, 0.3), {20, 1.28}, {34, 2}, {74, 2}}) {
    status.timers->expiry_s = expiry;
    status.disks[0].latency_s = latency;
    EXPECT_TRUE(loss_of_disk(status, 1).is_harmless());
    status.disks[0].latency_s = latency + 0.05;
    EXPECT_THAT(loss_of_disk(status, 1).unfit, testing::ElementsAre(0));
    EXPECT_TRUE(loss_of_disk(status, 0).is_harmless());
  }
}

// K407.
TEST(DiskLoss, AddsWhatAHostLacksToTheDisksThatCannotVote) {
  Status status = crowd(3, 0);
  status.disks.resize(5, status.disks[0]);
  status.disks[0].state = "stale";
  EXPECT_TRUE(loss_of_disk(status, 2).is_harmless());
  status.hosts[1].lacks = {1};
  EXPECT_THAT(loss_of_disk(status, 2).unfit, testing::ElementsAre(0));
  EXPECT_TRUE(loss_of_disk(status, 1).is_harmless());
}

TEST(StatusView, AClusterInWhichNoHostRenewsIsUnavailable) {
  Status status = crowd(3, 0);
  status.state = "outside";
  status.host_id.reset();
  for (Status::Host& host : status.hosts) host.renewed_ago_s = 30;
  EXPECT_THAT(text_of(status), HasSubstr("unavailable: no host has renewed for at least 30 s"));
  for (Status::Host& host : status.hosts) host.state = "left";
  EXPECT_THAT(text_of(status), HasSubstr("unavailable: no host is running"));
}

TEST(StatusView, ANamedLeaseShowsItsHolderAmongMany) {
  Status status = crowd(800, 1);
  status.leases = {status.leases[412], {"base"}};
  for (const Status::Host& host : status.hosts)
    status.leases[1].readers.push_back({host.name, host.id});
  EXPECT_THAT(text_of(status, {.named_leases = true}), HasSubstr("(ID 4) and 796 more\n"));
  status.leases.pop_back();
  EXPECT_THAT(text_of(status, {.named_leases = true}),
              HasSubstr("~34 s       -  ?        hv-413\n"));
}

TEST(LongLists, GiveTheSameTextAsATree) {
  const auto convert = [](const std::string& name) { return Json{{"name", name}, {"l", {1, 2}}}; };
  for (const std::vector<std::string>& names :
       {std::vector<std::string>(), {"a"}, {"\n", "\xff"}}) {
    const Json empty{{"before", "\"l\": ["}, {"l", Json::array()}, {"after", "\"l\": ["}};
    Json whole = empty;
    for (const std::string& name : names) whole["l"].push_back(convert(name));
    for (const int indent : {-1, 2})
      EXPECT_EQ(with_long_list(empty, "l", names, convert, indent), as_page(whole, indent));
  }
}

}  // namespace
}  // namespace tenure::cli
