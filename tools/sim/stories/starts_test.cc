// From a lost lease's next grant until its guest runs.

#include <random>

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

class Start : public LostStage {
 public:
  explicit Start(bool is_defined = true) {
    EXPECT_THAT(acquire(kHolder, lease), granted());
    EXPECT_TRUE(!is_defined || define(kHolder, lease, "xml"));
    wait(1min);
  }

  void in_daemon(const Step& step) { world.boot(kRival)->daemon().process().run(step); }
  // As a client of the daemon rescues. Another host then waits for the lease.
  Generation reserve() {
    const AcquireRequest rescue{.lease = lease,
                                .wait = 10s,
                                .image_disks = DiskSet().set(kA),
                                .if_lost = list(kRival).at(0).generation,
                                .reserves = true};
    in_daemon([&] {
      node(kRival).acquire(rescue, [this](const auto& won) { reserved_ = won.generation; });
    });
    wait(15s);
    ask(kWitness, {.lease = lease, .wait = 5min});
    wait(5s);
    return reserved_;
  }
  const Call& take_after_images() { return ask(kRival, {.lease = lease, .comes_last = true}); }
  Answered<> settle(Generation rescue) {
    return finish<void>(start<void>(
        kRival, [=, this](LostCalls& calls, auto done) { calls.settle(lease, rescue, done); }));
  }

  const std::string lease = image_on(kA);

 private:
  Generation reserved_ = 0;
};

// K354, K355.
TEST(Starts, OneByHandThatFailsLeavesTheGuestLost) {
  Start cluster;
  cluster.bury(kHolder);
  const Ask start{.lease = cluster.lease, .wait = 10s, .starts_guest = true};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, start)), granted());
  EXPECT_EQ(cluster.names(kWitness), Names{});
  cluster.release(kRival, cluster.lease);
  ASSERT_EQ(cluster.body(kWitness, cluster.lease), "xml");

  ASSERT_THAT(cluster.await(cluster.ask(kRival, start)), granted());
  ASSERT_TRUE(cluster.define(kRival, cluster.lease, "new"));
  cluster.release(kRival, cluster.lease);
  EXPECT_EQ(cluster.names(kWitness), Names{});
}

// T893.
TEST(Starts, OneWithNoRoomForItsDefinitionLeavesTheGuestLost) {
  Start cluster;
  cluster.bury(kHolder);
  std::string noise(kMaxDefinitionBytes, '\0');
  std::ranges::generate(noise, std::mt19937(noise.size()));
  for (std::string name = "g"; cluster.acquire(kRival, name).generation != 0; name += "g") {
    if (!cluster.define(kRival, name, noise)) break;
  }
  const Ask start{.lease = cluster.lease, .wait = 10s, .starts_guest = true};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, start)), granted());
  ASSERT_FALSE(cluster.define(kRival, cluster.lease, noise));
  cluster.release(kRival, cluster.lease);
  EXPECT_EQ(cluster.body(kWitness, cluster.lease), "xml");
}

// R420.
TEST(Starts, OneWhoseHostDiesAtAnyStepLeavesTheDefinition) {
  for (const Point point : every_step(18)) {
    Start cluster;
    cluster.bury(kHolder);
    cluster.ask(kRival, {.lease = cluster.lease, .wait = 10s, .starts_guest = true});
    cluster.upon(kRival, point, [&] { cluster.kill_host(kRival); });
    cluster.wait(2 * kFailover);
    EXPECT_EQ(cluster.body(kWitness, cluster.lease), "xml") << point;
  }
}

// K105.
TEST(Starts, AGrantThatNoClientHeardOfLeavesTheGuestLost) {
  for (const bool was_sent : {false, true}) {
    Start cluster;
    cluster.bury(kHolder);
    Node& node = cluster.node(kRival);
    bool is_granted = false;
    cluster.in_daemon([&] {
      node.acquire({.lease = cluster.lease, .wait = 10s}, [&](const AcquireResult& result) {
        is_granted = result.generation != 0;
        node.lost().note_taker(cluster.lease, was_sent ? Taker::kRuns : Taker::kUnanswered);
      });
    });
    ASSERT_TRUE(cluster.world.run_until([&] { return is_granted; }, 1min, 1ms));
    cluster.wait(was_sent ? 1s : 20s);
    cluster.in_daemon([&] {
      node.lost().note_taker(cluster.lease, Taker::kUnanswered);
      EXPECT_TRUE(node.release(cluster.lease, ImageWrites::kEnded, [] {}));
    });
    cluster.wait(1s);
    EXPECT_EQ(cluster.body(kWitness, cluster.lease), "xml") << was_sent;
  }
}

// K419.
TEST(Starts, ARescuePassesToItsTakerWhateverDisksThatNames) {
  for (const bool is_defined : {false, true}) {
    Start cluster(is_defined);
    cluster.bury(kHolder);
    const Generation rescue = cluster.reserve();
    const Ask taker{.lease = cluster.lease, .names_disk = false};
    const AcquireResult taken = cluster.await(cluster.ask(kRival, taker));
    EXPECT_THAT(taken, granted());
    EXPECT_EQ(taken.generation, rescue);
  }
}

TEST(Starts, ATakerWaitsUnderTheRescueUntilItsFurtherDisksHaveDrained) {
  Start cluster;
  cluster.release(kHolder, cluster.lease);
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = cluster.lease, .names_disk = false})),
              granted());
  cluster.wait(5s);
  cluster.stall({kC}, 3min);
  cluster.bury(kHolder);
  cluster.wait(2 * kVerdictSlack);
  const Generation rescue = cluster.reserve();
  ASSERT_NE(rescue, 0);
  Ask taker{.lease = cluster.lease, .names_disk = false};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, taker)).reason, HasSubstr("drain"));
  taker.wait = 3min;
  const Story::Call& patient = cluster.ask(kRival, taker);
  cluster.wait(3min);
  ASSERT_TRUE(patient.granted());
  EXPECT_EQ(patient.result->generation, rescue);
}

// R120. The rescuer may have settled it already, by a new definition.
TEST(Starts, ATakerWithAnImageGetsALaterGenerationAndTheRescuerKeepsItsOwn) {
  for (const std::string body : {"xml", "new"}) {
    Start cluster;
    cluster.bury(kHolder);
    const Generation rescue = cluster.reserve();
    cluster.clients(kWitness).cancel_all();
    ASSERT_TRUE(body == "xml" || cluster.define(kRival, cluster.lease, body));
    const Generation image = cluster.acquire(kRival, "image").generation;
    const Generation taken = cluster.await(cluster.take_after_images()).generation;
    cluster.wait(1s);
    ASSERT_GT(taken, image);
    EXPECT_EQ(cluster.holder_of(cluster.lease, kWitness).value().generation, taken);
    EXPECT_TRUE(cluster.settle(rescue));
    cluster.bury(kRival);
    EXPECT_EQ(cluster.list(kWitness).back().generation, taken);
    EXPECT_EQ(cluster.body(kWitness, cluster.lease), body);
  }
}

TEST(Starts, AGuestStaysLostIfItsHostDiesAtAnyStepOfThatRenewal) {
  for (const std::string body : {"xml", "new"}) {
    for (const Point point : every_step(12)) {
      Start cluster;
      cluster.bury(kHolder);
      ASSERT_NE(cluster.reserve(), 0);
      cluster.clients(kWitness).cancel_all();
      ASSERT_TRUE(body == "xml" || cluster.define(kRival, cluster.lease, body));
      cluster.take_after_images();
      cluster.upon(kRival, point, [&] { cluster.kill_host(kRival); });
      cluster.wait(kFailover);
      EXPECT_EQ(cluster.body(kWitness, cluster.lease), body) << point;
      EXPECT_THAT(cluster.acquire(kWitness, cluster.lease, 1min), granted()) << point;
    }
  }
}

TEST(Starts, ARescueIsKeptFromATakerThatHasItsImageYetToWin) {
  Start cluster;
  cluster.bury(kHolder);
  const Generation rescue = cluster.reserve();
  const Ask early{.lease = cluster.lease, .wait = 1min, .pause = 10s};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, early)), testing::Not(granted()));
  EXPECT_TRUE(cluster.node(kRival).lost().is_open(cluster.lease, rescue));
}

// T899.
TEST(Starts, ARescueThatNothingHasTakenIsNotSettled) {
  Start cluster;
  cluster.bury(kHolder);
  ASSERT_NE(cluster.reserve(), 0);
  EXPECT_FALSE(cluster.finish<void>(cluster.start_settle(kRival, cluster.lease)));
  EXPECT_EQ(cluster.node(kRival).lost().rescues().size(), 1);
}

// R422.
TEST(Starts, ARescueWhoseTakerHasEndedIsSettledOnlyIfThatHeldItWhenItWasUp) {
  for (const bool was_held : {false, true}) {
    Start cluster;
    cluster.bury(kHolder);
    const Generation rescue = cluster.reserve();
    cluster.clients(kWitness).cancel_all();
    Node& node = cluster.node(kRival);
    cluster.in_daemon([&] {
      node.lost().note_attendance(cluster.lease, rescue);
      node.acquire({.lease = cluster.lease, .wait = 10s}, [](const auto&) {});
    });
    cluster.wait(10s);
    cluster.in_daemon(
        [&] { EXPECT_TRUE(node.release(cluster.lease, ImageWrites::kEnded, [] {})); });
    cluster.wait(1s);
    const auto word = cluster.start<void>(kRival, [&](LostCalls& calls, auto done) {
      calls.settle_as_of(cluster.lease, rescue, Time(1s), was_held, done);
    });
    EXPECT_EQ(cluster.finish<void>(word).has_value(), was_held);
    cluster.wait(5s);
    EXPECT_EQ(cluster.names(kWitness).empty(), was_held);
  }
}

// K356.
TEST(TakeBacks, OneThatIsRelistedOutlastsItsHostThoughTheDaemonDiedAtAnyStep) {
  for (const Point point : every_step(18)) {
    LostStage cluster;
    cluster.run_guest(kHolder, "vm", "xml");
    std::optional<Ask> back;
    cluster.clients(kHolder).offer("vm", [&](auto ask) { back = ask; });
    cluster.wait(5s);
    back.value().wait = 1min;
    const Story::Call& call = cluster.ask(kHolder, *back);
    cluster.upon(kHolder, point, [&] { cluster.kill_daemon(kHolder, 10ms); });
    cluster.wait(1min);
    ASSERT_TRUE(call.granted()) << point;
    ASSERT_FALSE(cluster.node(kHolder).lost().is_relisting("vm")) << point;
    cluster.bury(kHolder);
    EXPECT_EQ(cluster.body(kRival, "vm"), "xml") << point;
  }
}

// K611.
TEST(Starts, OneWithNoRescuerTellsAPowerCutFromTheDeathOfItsHost) {
  for (const bool is_a_power_cut : {false, true}) {
    Start cluster;
    std::vector<HostNumber> hosts{kHolder};
    if (is_a_power_cut) hosts = {kHolder, kRival, kWitness};
    for (int death = 0; death < 2; ++death) {
      for (const HostNumber host : hosts) cluster.kill_host(host);
      cluster.wait(10s);
      for (const HostNumber host : hosts) cluster.reboot(host);
      const Ask start{.lease = cluster.lease, .wait = 2min, .starts_guest = true};
      ASSERT_TRUE(cluster.joins(kHolder));
      ASSERT_THAT(cluster.await(cluster.ask(kHolder, start)), granted());
      ASSERT_TRUE(cluster.define(kHolder, cluster.lease, "xml"));
      cluster.wait(30s);
    }
    cluster.bury(kHolder);
    const LostLease lost = cluster.list(kWitness).at(0);
    EXPECT_EQ(lost.hosts_lost, 3);
    EXPECT_EQ(lost.power_cuts, is_a_power_cut ? 2 : 0);
  }
}

// K362.
TEST(Starts, DeathsAreForgivenAfterTenMinutesThoughTheDaemonRestarts) {
  for (const auto& [runs_on, deaths] : {std::pair(2min, 2), std::pair(7min, 1)}) {
    Start cluster;
    cluster.bury(kHolder);
    ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
    ASSERT_TRUE(cluster.finish<void>(cluster.start_settle(kRival, cluster.lease)));
    cluster.wait(5min);
    cluster.kill_daemon(kRival, 10ms);
    cluster.wait(runs_on);
    cluster.bury(kRival);
    EXPECT_EQ(cluster.list(kWitness).at(0).hosts_lost, deaths);
  }
}

}  // namespace
}  // namespace tenure::sim
