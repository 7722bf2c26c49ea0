// What `tenure guests` is told.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using enum GuestState;
using Scope = LostQuery::Scope;

Answered<LostList> ask(LostStage& cluster, HostNumber host, const LostQuery& query) {
  return cluster.finish<LostList>(
      cluster.start<LostList>(host, [=](LostCalls& calls, auto done) { calls.list(query, done); }));
}

// Each guest's state and host ID.
auto guests(LostStage& cluster, HostNumber host,
            const LostQuery& query = {.scope = Scope::kGuests}) {
  std::map<std::string, std::pair<GuestState, HostId>> found;
  const LostList list = ask(cluster, host, query).value();
  for (const LostLease& guest : list.leases)
    EXPECT_TRUE(found.try_emplace(guest.name, guest.state, guest.host_id).second);
  EXPECT_EQ(list.unlisted, 0);
  return found;
}

TEST(GuestLists, HaveThoseThatRunOrArePausedAndNoOtherLease) {
  LostStage cluster;
  cluster.acquire(kHolder, "a lock");
  cluster.acquire(kHolder, "__LIBVIRT__GUESTS__/uefi");
  for (const char* lease : {"crashed", "paused", "runs", "stopped"})
    cluster.run_guest(kHolder, lease, "x");
  cluster.run_guest(kRival, "other", "x");
  cluster.release(kHolder, "stopped");
  cluster.clients(kHolder).crash_holder("crashed");
  cluster.clients(kHolder).offer("paused", [](auto) {});
  cluster.wait(5s);
  const HostId holder = *cluster.id_of(kHolder);
  const HostId rival = *cluster.id_of(kRival);

  auto all = guests(cluster, kWitness);
  EXPECT_THAT(
      all, ElementsAre(Pair("__LIBVIRT__GUESTS__/uefi", Pair(kRunning, holder)),
                       Pair("other", Pair(kRunning, rival)), Pair("paused", Pair(kPaused, holder)),
                       Pair("runs", Pair(kRunning, holder))));
  all.erase("other");
  EXPECT_EQ(guests(cluster, kHolder, {.scope = Scope::kGuestsHere}), all);
  EXPECT_EQ(guests(cluster, kWitness, {.estates = {holder}, .scope = Scope::kGuests}), all);
  EXPECT_THAT(guests(cluster, kWitness, {.scope = Scope::kGuestsDown}), IsEmpty());
  EXPECT_FALSE(ask(cluster, kWitness, {.names = {"runs"}, .scope = Scope::kGuests}));
}

// S309.
TEST(GuestLists, AGuestIsDownUntilItsRescueIsSettled) {
  LostStage cluster;
  cluster.acquire(kHolder, "a lock");
  cluster.run_guest(kHolder, "vm", "x");
  cluster.wait(1s);
  const HostId holder = *cluster.id_of(kHolder);
  const HostId rival = *cluster.id_of(kRival);
  cluster.bury(kHolder);
  for (const Scope scope : {Scope::kGuests, Scope::kGuestsDown})
    EXPECT_THAT(guests(cluster, kWitness, {.scope = scope}),
                ElementsAre(Pair("vm", Pair(kLost, holder))));

  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).back())), granted());
  for (const Scope scope : {Scope::kGuests, Scope::kGuestsDown})
    EXPECT_THAT(guests(cluster, kWitness, {.scope = scope}),
                ElementsAre(Pair("vm", Pair(kStarting, rival))));
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("a lock"));

  ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kRival, "vm")));
  EXPECT_THAT(guests(cluster, kWitness), ElementsAre(Pair("vm", Pair(kRunning, rival))));
  EXPECT_THAT(guests(cluster, kWitness, {.scope = Scope::kGuestsDown}), IsEmpty());
}

// S309. The status of a large fleet, and the metric, make no list if the estates count nothing.
TEST(GuestLists, TheEstatesCountAnOpenRescue) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  const auto counts = [&] {
    cluster.wait(5s);
    Task<Answered<Estates>> look = cluster.node(kWitness).lost().await_change(0);
    std::optional<Estates> found;
    const auto take = [&]() -> Task<> { found = (co_await look).value(); };
    Task<> taking = take();
    taking.start();
    EXPECT_TRUE(cluster.world.run_until([&] { return found.has_value(); }, 10s));
    return std::pair(found.value().estates.size(), found.value().rescues);
  };
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
  EXPECT_THAT(counts(), Pair(0, 1));
  ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kRival, "vm")));
  EXPECT_THAT(counts(), Pair(0, 0));
}

TEST(GuestLists, MissNoGuestThatComesBackDuringTheLook) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  const Range estate = cluster.full_layout(kWitness).will(*cluster.id_of(kHolder));
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
  cluster.wait(5s);

  cluster.hold_up(kWitness, estate, Traffic::kAll);
  const auto look = cluster.start<LostList>(
      kWitness, [](LostCalls& calls, auto done) { calls.list({.scope = Scope::kGuests}, done); });
  cluster.wait(100ms);
  ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kRival, "vm")));
  ASSERT_FALSE(look->has_value());
  cluster.let_go(kWitness);
  EXPECT_THAT(cluster.finish<LostList>(look).value().leases,
              ElementsAre(testing::Field(&LostLease::state, kRunning)));
}

TEST(GuestLists, KeepWhyAGuestHasNoDefinition) {
  LostStage cluster;
  const std::string lease = "__LIBVIRT__GUESTS__/uefi";
  cluster.acquire(kHolder, lease);
  ASSERT_TRUE(cluster.finish<void>(cluster.start<void>(kHolder, [&](LostCalls& calls, auto done) {
    calls.mark(lease, 0, Defined::kNone, done, {}, "its NVRAM is local");
  })));
  const auto caveat = [&] {
    return ask(cluster, kWitness, {.scope = Scope::kGuests}).value().leases.at(0).guest.caveat;
  };
  EXPECT_EQ(caveat(), "its NVRAM is local");
  const HostId id = *cluster.id_of(kHolder);
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.run_guest(kHolder, "new", "x");
  EXPECT_EQ(caveat(), "its NVRAM is local");
  EXPECT_THAT(guests(cluster, kWitness),
              ElementsAre(Pair(lease, Pair(kLost, id)), Pair("new", Pair(kRunning, id))));
}

TEST(GuestLists, AreWholeWithADiskDown) {
  LostStage cluster;
  cluster.run_guest(kHolder, "early", "x");
  cluster.lose_sight(kHolder, kA);
  cluster.run_guest(kHolder, "late", "x");
  cluster.wait(1min);
  cluster.lose_sight(kWitness, kB);
  EXPECT_EQ(guests(cluster, kWitness).size(), 2);
}

}  // namespace
}  // namespace tenure::sim
