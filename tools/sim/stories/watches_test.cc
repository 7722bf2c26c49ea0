// Observers read a leader's value with its term, and hear of each change.

#include "protocol/requests/bells.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr HostNumber kLeader = 0;
constexpr HostNumber kSuccessor = 1;
constexpr HostNumber kWatcher = 2;

class Election : public Stage {
 public:
  using Stage::Stage;

  const Call& stand(HostNumber host, const std::string& value, const std::string& name = "e") {
    return ask(host, {.lease = name, .wait = 1h, .election = true, .value = value});
  }
  Generation elect(HostNumber host, const std::string& value, const std::string& name = "e") {
    return await(stand(host, value, name)).generation;
  }
  void watch(const std::string& name = "e") {
    clients(kWatcher).watch(name);
    wait(1s);
  }
  // Whether the watcher is told of that term and value in time. Term 0 is no leader.
  bool hears(Generation term, const std::string& value, Duration limit = 500ms,
             const std::string& name = "e") {
    const std::optional<LeaseStatus>& told = clients(kWatcher).watches().at(name).log.last();
    const auto heard = [&] {
      return told && told->holder.value_or(Holder()).generation == term && told->value == value;
    };
    return world.run_until(heard, limit, 1ms);
  }
  std::string value_held(HostNumber host) {
    return clients(host).holdings().find("e")->second.ask.value;
  }
};

// Hosts of a cluster this large sample the table only every few seconds.
constexpr uint32_t kManyHosts = 150;

// Another election that has the same bell as "e".
std::string neighbour() {
  for (int number = 0;; ++number) {
    std::string name = std::to_string(number);
    if (Bells::bell_of(LeaseKey::of(name)) == Bells::bell_of(LeaseKey::of("e"))) return name;
  }
}

TEST(Watches, EachChangeIsHeardPromptlyInALargeCluster) {
  Election stage({.hosts = kManyHosts});
  stage.watch();
  EXPECT_TRUE(stage.hears(0, ""));
  for (HostNumber leader = 3; leader < 9; ++leader) {
    stage.wait(7s);
    const std::string address = fmt::format("host-{}:0", leader);
    const Generation term = stage.elect(leader, address);
    EXPECT_TRUE(stage.hears(term, address));
    stage.clients(leader).publish("e");
    stage.wait(1ms);
    EXPECT_NE(stage.value_held(leader), address);
    EXPECT_TRUE(stage.hears(term, stage.value_held(leader)));
    ASSERT_TRUE(stage.release(leader, "e"));
    EXPECT_TRUE(stage.hears(0, ""));
  }
}

TEST(Watches, ARingThatIsLostUnderAnotherIsMadeUpFor) {
  Election stage({.hosts = kManyHosts});
  stage.watch();
  stage.watch(neighbour());
  for (HostNumber leader = 3; leader < 9; ++leader) {
    stage.wait(7s);
    stage.freeze(kWatcher, Part::kDaemon, 100ms);
    const Generation term = stage.elect(leader, "");
    stage.wait(10ms);
    stage.elect(kLeader, "", neighbour());
    EXPECT_TRUE(stage.hears(term, "", 800ms));
    stage.release(leader, "e");
    stage.release(kLeader, neighbour());
  }
}

TEST(Watches, ADeadLeaderIsToldOfAtItsVerdictAndThenItsSuccessor) {
  Election stage;
  const Generation first = stage.elect(kLeader, "a:0");
  stage.watch();
  EXPECT_TRUE(stage.hears(first, "a:0"));
  stage.wait_for_renewal(kLeader);
  stage.kill_host(kLeader);
  const Duration fence = stage.world.setup().timers.fence;
  EXPECT_FALSE(stage.hears(0, "", fence - 1s));
  EXPECT_TRUE(stage.hears(0, "", 2s));
  EXPECT_TRUE(stage.hears(stage.elect(kSuccessor, "b:0"), "b:0"));
}

// The giver's entry outlives the receiver's, as the giver hangs.
TEST(Watches, AnOldHolderDoesNotComeBack) {
  Election stage;
  const Generation first = stage.elect(kLeader, "");
  stage.watch();
  stage.clients(kLeader).offer("e", [](const std::optional<Ask>&) {});
  stage.wait(20ms);
  stage.freeze(kLeader, Part::kWholeHost, 8s);
  const auto& second = stage.ask(kSuccessor, {.lease = "e", .election = true, .presents = first});
  EXPECT_TRUE(stage.hears(stage.await(second).generation, "", 1s));
  stage.clients(kSuccessor).release("e");
  EXPECT_TRUE(stage.hears(0, ""));
}

// The leader's last writes reach only A, which is then lost.
struct WatcherThatRestarts : testing::Test {
  WatcherThatRestarts() {
    stage.watch();
    const Range all_but_wills = Range::between(0, stage.layout().wills().first);
    stage.fail_sectors({kLeader}, {kB, kC}, all_but_wills, kForGood);
  }
  void lose_a_and_restart() {
    stage.kill_host(kLeader);
    stage.kill_disk(kA);
    stage.kill_daemon(kWatcher, 500ms);
    stage.wait(1s);
  }

  Election stage;
  const Generation term = stage.elect(kLeader, "a:0");
};

TEST_F(WatcherThatRestarts, IsNotToldAnOlderValue) {
  stage.clients(kLeader).publish("e");
  stage.wait(1ms);
  ASSERT_TRUE(stage.hears(term, stage.value_held(kLeader), 3s));
  lose_a_and_restart();
  EXPECT_FALSE(stage.hears(term, "a:0", 20s));
  EXPECT_TRUE(stage.hears(0, "", 1min));
}

TEST_F(WatcherThatRestarts, IsNotToldOfATermThatHadEnded) {
  stage.clients(kLeader).release("e");
  ASSERT_TRUE(stage.hears(0, "", 3s));
  lose_a_and_restart();
  EXPECT_FALSE(stage.hears(term, "a:0", 20s));
  EXPECT_TRUE(stage.hears(0, ""));
}

// The claim takes the offer's place in the giver's area, until it fails.
TEST(Watches, AnOfferStandsWhileItsOwnHostPresentsAWrongGeneration) {
  Election stage({.speed = {.latency = 100ms}});
  const Generation term = stage.elect(kLeader, "");
  stage.watch();
  stage.clients(kLeader).offer("e", [](const std::optional<Ask>&) {});
  stage.wait(2s);
  for (int round = 0; round < 5; ++round) {
    stage.ask(kLeader, {.lease = "e", .election = true, .presents = term + 1});
    EXPECT_FALSE(stage.hears(0, "", 3100ms));
  }
  EXPECT_TRUE(stage.hears(term, ""));

  // A new daemon that first sees such a claim waits for its end.
  stage.ask(kLeader, {.lease = "e", .election = true, .presents = term + 1});
  stage.wait(150ms);
  stage.freeze(kLeader, Part::kDaemon, 5s);
  stage.kill_daemon(kWatcher, 100ms);
  EXPECT_FALSE(stage.hears(0, "", 10s));
  EXPECT_TRUE(stage.hears(term, ""));
}

// The watcher's log and the stage's checks hold each value against its term.
TEST(Watches, NoTornWriteShowsAValueWithAnotherTerm) {
  Election stage({.speed = {.latency = 500us, .jitter = 2ms, .tearing = 1}});
  // These fill the sector of the election's entry, so that its value is in another.
  for (int i = 0; i < 4; ++i) stage.acquire(kLeader, std::string(80, 'a' + i));
  stage.watch();
  for (int round = 0; round < 300; ++round) {
    const std::string value = fresh_value(stage.world.context().random);
    stage.ask(kLeader, {.lease = "e", .wait = 1s, .hold = 4ms, .election = true, .value = value});
    for (const LeaseStatus& lease : stage.view(kWatcher, {"e"}).leases) {
      if (lease.holder)
        check_value(stage.world.context(), "e", lease.holder->generation, lease.value);
    }
  }
  stage.wait(2s);
  EXPECT_TRUE(stage.hears(stage.elect(kLeader, "last:0"), "last:0"));
}

TEST(Watches, AWatchCostsAFewSectorsASecondWhileNothingChanges) {
  const auto read_in_a_minute = [](bool watched, bool led) {
    Election stage({.hosts = kManyHosts});
    if (led) stage.elect(kLeader, "a:0");
    for (HostNumber host = 0; watched && host < kManyHosts; ++host) stage.clients(host).watch("e");
    stage.wait(20s);
    for (const DiskNumber disk : {kA, kB, kC}) stage.world.array(disk).take_io();
    stage.wait(1min);
    double bytes = 0;
    for (const DiskNumber disk : {kA, kB, kC})
      bytes += stage.world.array(disk).take_io().read_bytes;
    return bytes;
  };
  for (const bool led : {false, true}) {
    const double extra = read_in_a_minute(true, led) - read_in_a_minute(false, led);
    EXPECT_LT(extra / kManyHosts / 60, 8 * kSectorBytes) << "bytes a second for each watcher";
  }
}

TEST(Values, TheLongestFitsWithTheLongestNameAndALongerOneIsRefused) {
  Election stage;
  const std::string name(kMaxLeaseNameBytes, 'n');
  const std::string value(kMaxValueBytes, '\xff');
  EXPECT_THAT(stage.await(stage.stand(kLeader, value + "!", name)), has_outcome(Outcome::kRefused));
  ASSERT_NE(stage.elect(kLeader, value, name), 0);
  stage.wait(10ms);
  EXPECT_EQ(stage.view(kWatcher, {name}).leases.at(0).value, value);
  ASSERT_TRUE(stage.release(kLeader, name));
  ASSERT_NE(stage.elect(kLeader, "", name), 0);
  EXPECT_EQ(stage.view(kLeader, {name}).leases.at(0).value, "");
}

}  // namespace
}  // namespace tenure::sim
