// A writer that skips a dead reader's disk leaves the duty to the next holder, which may be a
// reader.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// It has no image disks, so it waits for no drain. The stage takes any write that lands after a
// client's grant for a late one, so this asks the daemon itself.
void start_a_writer(Stage& stage, const std::string& lease, bool& released) {
  Daemon& daemon = stage.world.boot(kRival)->daemon();
  daemon.process().run([&] {
    daemon.node().acquire(
        {.lease = lease, .wait = 2min, .image_disks = DiskSet()}, [&](const AcquireResult& result) {
          ASSERT_THAT(result, granted());
          ASSERT_TRUE(daemon.node().release(lease, ImageWrites::kEnded, [&] { released = true; }));
        });
  });
}

void let_a_writer_come_and_go(Stage& stage, const std::string& lease) {
  bool released = false;
  start_a_writer(stage, lease, released);
  ASSERT_TRUE(stage.world.run_until([&] { return released; }, 3min));
}

struct ReadersPastAWriter : testing::Test {
  ReadersPastAWriter() {
    stage.wait(2min);
    EXPECT_THAT(share(kHolder), granted());
  }
  AcquireResult share(HostNumber host, Duration wait = 2min) {
    return stage.await(
        stage.ask(host, {.lease = lease, .wait = wait, .write_every = 500ms, .shared = true}));
  }
  void crash_with_a_write_on_its_way() {
    stage.cut({kHolder}, {kA}, Cut::kHoldRequests, 15s);
    drains_from = stage.now() + 15s;
    stage.wait(2s);
    stage.clients(kHolder).crash_holder(lease);
    stage.wait(1s);
  }
  void die_while_its_array_holds_writes() {
    stage.stall({kA}, 3min, Traffic::kWrites);
    drains_from = stage.now() + 3min;
    stage.wait(1s);
    stage.kill_host(kHolder);
  }
  void expect_a_share_after_the_drain(HostNumber host) {
    EXPECT_THAT(share(host, 5min), granted());
    EXPECT_GT(stage.now(), drains_from);
    stage.wait(30s);
  }

  Stage stage{{.hostility = {.lingering = 1, .session_life = 20s}}};
  const std::string lease = image_on(kA);
  Instant drains_from{};
};

TEST_F(ReadersPastAWriter, WaitForAReaderThatEndedBeforeIt) {
  crash_with_a_write_on_its_way();
  let_a_writer_come_and_go(stage, lease);
  expect_a_share_after_the_drain(kWitness);
}

TEST_F(ReadersPastAWriter, WaitForItOnItsOwnHostToo) {
  crash_with_a_write_on_its_way();
  let_a_writer_come_and_go(stage, lease);
  expect_a_share_after_the_drain(kHolder);
}

TEST_F(ReadersPastAWriter, AreRefusedAtTheirDeadlineMeanwhile) {
  crash_with_a_write_on_its_way();
  for (const HostNumber host : {kHolder, kWitness}) {
    const AcquireResult result = share(host, 1s);
    EXPECT_NE(result.outcome, Outcome::kGranted);
    EXPECT_EQ(result.disks, DiskSet().set(kA)) << result.reason;
  }
}

// The writer reads A, which alone takes the host's writes, and the next reader the other two.
TEST_F(ReadersPastAWriter, SeeThatItHasEndedIfTheWriterCould) {
  stage.hide(kHolder, {kB, kC}, 10s);
  stage.clients(kHolder).crash_holder(lease);
  stage.wait(100ms);
  stage.hide(kRival, {kC}, 10s);
  EXPECT_THAT(stage.await(stage.ask(kRival, {.lease = lease, .election = true})), busy());
}

TEST_F(ReadersPastAWriter, WaitForAReaderWhoseHostDiedBeforeIt) {
  die_while_its_array_holds_writes();
  let_a_writer_come_and_go(stage, lease);
  expect_a_share_after_the_drain(kWitness);
}

TEST_F(ReadersPastAWriter, WaitForAReaderWhoseIdHasANewHolder) {
  const std::optional<HostId> id = stage.id_of(kHolder);
  die_while_its_array_holds_writes();
  let_a_writer_come_and_go(stage, lease);
  stage.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(stage.joins(kHolder));
  expect_a_share_after_the_drain(kWitness);
}

// The writer and the second reader have both read the table while the first reader was alive.
TEST(ReadersPastASlowWriter, WaitForAReaderThatEndedDuringTheirBallot) {
  Stage stage({.hostility = {.lingering = 1, .session_life = 20s}});
  ASSERT_THAT(stage.acquire(kRival, "other"), granted());
  // The writer must not read the first reader's area from A, where its end will be held up.
  stage.slow({kA}, {.latency = 2500us}, kForGood);
  // Between two renewals, so that a host's next read is its ballot's.
  stage.wait(2min + 300ms);
  const std::string lease = image_on(kA);
  const Ask reader{.lease = lease, .wait = 2min, .write_every = 500ms, .shared = true};
  ASSERT_THAT(stage.await(stage.ask(kHolder, reader)), granted());
  stage.cut({kHolder}, {kA}, Cut::kHoldRequests, 15s);
  const Instant drains_from = stage.now() + 15s;

  bool released = false;
  start_a_writer(stage, lease, released);
  stage.freeze_at(kRival, {Moment::kReadServed, 1}, 2s);
  stage.wait(10ms);
  const Story::Call& second = stage.ask(kWitness, reader);
  stage.freeze_at(kWitness, {Moment::kReadServed, 1}, 4s);
  stage.wait(1s);
  stage.clients(kHolder).crash_holder(lease);
  stage.wait(2s);
  ASSERT_TRUE(released);
  EXPECT_THAT(stage.await(second), granted());
  EXPECT_GT(stage.now(), drains_from);
}

// Hosts of a large cluster hear of a verdict only when they have a reason to look.
TEST(ReadersPastAWriterInAFleet, WaitForAReaderWhoseVerdictHasNotReachedThem) {
  Stage stage({.hosts = 100});
  stage.wait(2min);
  const std::string lease = image_on(kA);
  const Ask reader{.lease = lease, .write_every = 500ms, .shared = true};
  ASSERT_THAT(stage.await(stage.ask(kHolder, reader)), granted());
  stage.stall({kA}, 2min, Traffic::kWrites);
  stage.wait(1s);
  stage.kill_host(kHolder);
  let_a_writer_come_and_go(stage, lease);
  std::vector<const Story::Call*> calls;
  for (HostNumber host = 2; host < 12; ++host) calls.push_back(&stage.ask(host, reader));
  for (const Story::Call* call : calls)
    EXPECT_THAT(stage.await(*call), has_outcome(Outcome::kUnavailable));
}

// A ballot reads the board, but a late write can put an older page back.
TEST(ReadersPastAWriterInAFleet, WaitForAReaderWhoseVerdictHasLeftTheBoard) {
  Stage stage({.hosts = 100});
  stage.wait(2min);
  const std::string lease = image_on(kA);
  const Ask reader{.lease = lease, .write_every = 500ms, .shared = true};
  ASSERT_THAT(stage.await(stage.ask(kHolder, reader)), granted());
  const SectorNo page = stage.layout().notice_page(stage.id_of(kHolder).value());
  const Buffer older = stage.contents(kB).read(page, 1);
  stage.stall({kA}, 2min, Traffic::kWrites);
  stage.wait(1s);
  stage.kill_host(kHolder);
  let_a_writer_come_and_go(stage, lease);
  for (const DiskNumber disk : {kB, kC}) stage.contents(disk).write(page, *older);
  std::vector<const Story::Call*> calls;
  for (HostNumber host = 2; host < 12; ++host) calls.push_back(&stage.ask(host, reader));
  for (const Story::Call* call : calls) EXPECT_THAT(stage.await(*call), testing::Not(granted()));
}

// The ID's filter still shows its last holder's share, as C has yet to drain.
TEST_F(ReadersPastAWriter, AwaitNoVerdictOnASilentHostThatHasNoShare) {
  const std::optional<HostId> id = stage.id_of(kHolder);
  stage.stall({kC}, kForGood);
  stage.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(stage.joins(kHolder));
  stage.wait(1min);
  stage.wait_for_renewal(kHolder);
  stage.kill_host(kHolder);
  stage.wait(stage.world.setup().timers.expiry + 700ms);
  EXPECT_THAT(share(kWitness, 1s), granted());
}

// Its share has kept writers out since before the death.
TEST_F(ReadersPastAWriter, DoNotWaitOnAHostThatHasSharedAllAlong) {
  ASSERT_THAT(share(kWitness), granted());
  die_while_its_array_holds_writes();
  stage.wait(1min);
  EXPECT_THAT(share(kWitness, 0s), granted());
}

}  // namespace
}  // namespace tenure::sim
