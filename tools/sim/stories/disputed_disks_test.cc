// A host's one entry for a lease answers for several holders, which name different image disks. A
// taker that disagrees with any of them waits for that one's disks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct DisputedDisks : testing::Test {
  Generation get(Ask ask) {
    ask.lease = image;
    const AcquireResult result = stage.await(stage.ask(kHolder, std::move(ask)));
    EXPECT_THAT(result, granted());
    return result.generation;
  }
  // For a client that writes nothing, and so may name any disk.
  AcquireResult get_with(HostNumber host, DiskSet disks, Duration wait, bool shared = false) {
    std::optional<AcquireResult> result;
    Daemon& daemon = stage.world.boot(host)->daemon();
    daemon.process().run([&] {
      daemon.node().acquire({.lease = image, .wait = wait, .image_disks = disks, .shared = shared},
                            [&](AcquireResult each) { result = std::move(each); });
    });
    EXPECT_TRUE(stage.world.run_until([&] { return result.has_value(); }, wait + 1min));
    return result.value();
  }
  void release(ImageWrites writes) {
    Daemon& daemon = stage.world.boot(kHolder)->daemon();
    daemon.process().run([&] { EXPECT_TRUE(daemon.node().release(image, writes, [] {})); });
    stage.wait(10s);
  }
  void share_and_let_an_unmapped_reader_pass() {
    get({.write_every = 500ms, .shared = true});
    ASSERT_THAT(get_with(kHolder, 0b111, 0s, true), granted());
    release(ImageWrites::kEnded);
    stage.stall({kA}, kForGood);
    stage.wait(2s);
  }
  void expect_a_taker_on_b_to_wait_for_a() {
    const AcquireResult result = get_with(kRival, DiskSet().set(kB), 2min);
    EXPECT_THAT(result, testing::Not(granted()));
    EXPECT_EQ(result.disks, DiskSet().set(kA));
  }

  Stage stage{{.hosts = 3}};
  const std::string image = image_on(kA);
};

TEST_F(DisputedDisks, AReaderThatCameAndWentHidesNoKilledReadersDisk) {
  share_and_let_an_unmapped_reader_pass();
  stage.clients(kHolder).crash_holder(image);
  expect_a_taker_on_b_to_wait_for_a();
}

TEST_F(DisputedDisks, NorADeadHosts) {
  share_and_let_an_unmapped_reader_pass();
  stage.kill_host(kHolder);
  expect_a_taker_on_b_to_wait_for_a();
}

TEST_F(DisputedDisks, NorOneThatTheNextHolderOfItsIdAnswersFor) {
  stage.wait(2min);
  share_and_let_an_unmapped_reader_pass();
  stage.reboot(kHolder, {.host_id = stage.id_of(kHolder)});
  ASSERT_TRUE(stage.joins(kHolder));
  expect_a_taker_on_b_to_wait_for_a();
}

TEST_F(DisputedDisks, NorDoesAnEarlierWriterThatIsStillDraining) {
  get({.names_disk = false});
  stage.stall({kB}, 10s);
  stage.clients(kHolder).crash_holder(image);
  get({.wait = 5s, .write_every = 500ms});
  stage.wait(1s);
  stage.stall({kA}, kForGood);
  stage.wait(1s);
  stage.clients(kHolder).crash_holder(image);
  expect_a_taker_on_b_to_wait_for_a();
}

TEST_F(DisputedDisks, TheEntryNamesNoHolderWhoseWritesHaveEnded) {
  const Generation first = get({.write_every = 500ms, .names_disk = false});
  stage.stall({kA}, kForGood);
  stage.clients(kHolder).crash_holder(image);
  ASSERT_THAT(get_with(kHolder, DiskSet().set(kB), 1min), granted());
  release(ImageWrites::kAborted);
  EXPECT_EQ(stage.view(kRival, {image}).leases.at(0).last_holder.value().generation, first);
}

}  // namespace
}  // namespace tenure::sim
