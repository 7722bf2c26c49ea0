// An offer has been taken, and its taker gets a verdict before its giver does.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(DeadTakers, LeaveNoGiverShownAsTheHolder) {
  Stage stage(sim::Setup{.hosts = 5});
  stage.wait(2min);
  const Generation offered = stage.acquire(kHolder, "boss").generation;
  stage.clients(kHolder).offer("boss", [](const auto&) {});
  stage.wait(100ms);
  stage.kill_host(kHolder);
  ASSERT_THAT(stage.await(stage.ask(kRival, {.lease = "boss", .presents = offered})), granted());
  stage.wait(100ms);
  bool is_fenced = false;
  stage.clients(4).fence(stage.holder_of("boss", 4).value().host_name,
                         [&](const Result<>& fenced) { is_fenced = fenced.has_value(); });
  ASSERT_TRUE(stage.world.run_until([&] { return is_fenced; }, 20s));
  stage.wait(5s);  // For its drain.

  const LeaseStatus status = stage.view(kWitness, {"boss"}).leases.at(0);
  EXPECT_EQ(status.state, LeaseStatus::State::kEnding);
  EXPECT_FALSE(status.holder);

  std::optional<LeaseStatus> watched;
  Daemon& daemon = stage.world.boots(3).back().daemon();
  Node::WatchId watch = 0;
  daemon.process().run(
      [&] { watch = *daemon.node().watch("boss", [&](const auto& seen) { watched = seen; }); });
  stage.wait(1s);
  EXPECT_FALSE(watched.value().holder);
  daemon.process().run([&] { daemon.node().unwatch(watch); });
  stage.wait(1s);
}

}  // namespace
}  // namespace tenure::sim
