// S602. After a vote and a restore, some hosts boot on A and B, and see only earlier records.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(ForkedList, KeepsEveryGuestAsTheHostsMeet) {
  LostStage cluster({.ids = 8});
  const Hosts hosts = cluster.world.all_hosts();
  std::vector<HostId> ids;
  for (const HostNumber host : hosts) ids.push_back(cluster.id_of(host).value());
  const HostId spare = cluster.unused_id();
  const auto run_guests_and_lose_power = [&](std::string_view name, const Step& meanwhile) {
    for (const HostNumber host : hosts) {
      std::string lease = fmt::format("{}-{}", name, host);
      while (judge::image_disk(lease, 3) != kC) lease += "x";
      cluster.run_guest(host, lease, "x");
    }
    cluster.wait(3s);
    meanwhile();
    for (const HostNumber host : hosts) cluster.kill_host(host);
  };
  cluster.wait(3s);
  const Storage old = cluster.contents(kB);
  run_guests_and_lose_power("first", [] {});
  cluster.kill_disk(kA);
  for (const HostNumber host : hosts) cluster.world.start(host, {.host_id = ids[host]});
  for (const HostNumber host : hosts) ASSERT_TRUE(cluster.joins(host));
  run_guests_and_lose_power("second", [&] { ASSERT_TRUE(cluster.remove_disk(kHolder, kA)); });
  cluster.swap_disk(kB, old);
  cluster.start_disk(kA);
  cluster.hide(kHolder, {kA}, 100s);
  cluster.world.start(kHolder, {.host_id = spare});
  for (const HostNumber host : {kRival, kWitness}) {
    cluster.hide(host, {kC}, 100s);
    cluster.world.start(host);
  }
  ASSERT_TRUE(cluster.joins(kHolder));
  int answers = 0;
  for (int look = 0; look < 150; ++look, cluster.wait(1s)) {
    const Answered<LostList> list = cluster.try_list(kHolder);
    if (!list) continue;
    ++answers;
    ASSERT_EQ(list->leases.size(), 6U) << look;
  }
  EXPECT_GT(answers, 100);
}

}  // namespace
}  // namespace tenure::sim
