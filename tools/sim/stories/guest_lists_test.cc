// What `tenure guests` is told.

#include <random>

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

// The witness asks for list after list, while the busy host keeps writing over its will.
class GuestListsUnderFaults : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr HostNumber kBusy = 3;

  void keep_looking() {
    cluster_.clients(kWitness).call_lost<LostList>(
        [](LostCalls& calls, auto done) { calls.list({.scope = Scope::kGuests}, done); },
        [this, before = home_](const Answered<LostList>& list) {
          if (list) check(*list, before);
          if (is_looking_) keep_looking();
        });
  }
  void check(const LostList& list, std::optional<HostId> home_before) {
    ++lists_;
    ASSERT_THAT(list.leases, testing::SizeIs(2));
    EXPECT_EQ(list.leases[0].state, kRunning);
    const LostLease& vm = list.leases[1];
    EXPECT_TRUE(vm.state == kRunning ? vm.host_id == home_before || vm.host_id == home_
                                     : is_in_trouble_ || home_before != home_);
  }
  void hurt_something(const Storage& old_a) {
    const auto disk = static_cast<DiskNumber>(random_() % 3);
    switch (random_() % 5) {
      case 0:
        return cluster_.crash_disk(disk, 1ms, 50s);
      case 1:
        return cluster_.swap_disk(kA, old_a);
      case 2:
        return cluster_.freeze(kWitness, Part::kWholeHost, 5s);
      case 3:
        return cluster_.hide(kWitness, {disk}, 50s);
      default:
        return cluster_.hide(kBusy, {disk}, 50s);
    }
  }
  void look_for(Duration time) {
    for (; time > 0s; time -= 1s) {
      is_looking_ = true;
      keep_looking();
      for (int i = 0; i < 3; ++i) cluster_.start_define(kBusy, "busy", std::to_string(random_()));
      cluster_.wait(10ms);
      is_looking_ = false;
      cluster_.wait(990ms);
    }
  }

  std::mt19937_64 random_{GetParam()};
  std::optional<HostId> home_;  // Unset from the verdict until its rescue is being settled.
  bool is_in_trouble_ = false;
  bool is_looking_ = false;
  size_t lists_ = 0;
  LostStage cluster_{{.seed = GetParam(), .hosts = 4}};
};

TEST_P(GuestListsUnderFaults, HaveEachGuestOnceAndWhereItIs) {
  const Storage old_a = cluster_.contents(kA);
  cluster_.run_guest(kBusy, "busy", "x");
  cluster_.run_guest(kHolder, "vm", "x");
  home_ = cluster_.id_of(kHolder);
  for (const auto& [from, to] : {std::pair(kHolder, kRival), std::pair(kRival, kHolder)}) {
    ASSERT_TRUE(cluster_.start_all());
    look_for(2min);
    hurt_something(old_a);
    look_for(10s);
    is_in_trouble_ = true;
    cluster_.kill_host(from);
    look_for(90s);
    home_.reset();
    look_for(2s);
    ASSERT_THAT(cluster_.await(cluster_.start_rescue(to, cluster_.list(to).at(0))), granted());
    home_ = cluster_.id_of(to);
    const auto settled = cluster_.start_settle(to, "vm");
    is_looking_ = true;
    keep_looking();
    ASSERT_TRUE(cluster_.finish<void>(settled));
    look_for(2s);
    is_in_trouble_ = false;
  }
  EXPECT_GT(lists_, 400);
}
INSTANTIATE_TEST_SUITE_P(Seeds, GuestListsUnderFaults, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tenure::sim
