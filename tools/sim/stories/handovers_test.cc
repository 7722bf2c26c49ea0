// A generation is presented at most once, and only if nobody has had the lease since.

#include "protocol/layout/entry.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr HostNumber kGiver = 0;
constexpr HostNumber kReceiver = 1;
constexpr HostNumber kThird = 2;

auto outdated() { return has_outcome(Outcome::kOutdated); }

class Migration : public Stage {
 public:
  using Stage::Stage;

  // The host takes "vm" and offers it.
  Generation pause(HostNumber host = kGiver) {
    const Generation generation = acquire(host, "vm").generation;
    offer(host);
    return generation;
  }
  void offer(HostNumber host) {
    clients(host).offer("vm", [](const std::optional<Ask>& ask) { EXPECT_TRUE(ask); });
    wait(20ms);
  }
  const Call& start_presenting(HostNumber host, Generation generation, Duration wait = {}) {
    return ask(host, {.lease = "vm", .wait = wait, .write_every = 500ms, .presents = generation});
  }
  AcquireResult present(HostNumber host, Generation generation, Duration wait = {}) {
    return await(start_presenting(host, generation, wait));
  }
  // The receiver dies at its first read after a majority has the claim that says what it takes.
  void die_having_taken(Generation generation) {
    const SectorNo area = layout().area(*id_of(kReceiver));
    const auto says_so = [=, this](DiskNumber disk) {
      const Buffer sector = contents(disk).read(area, 1);
      std::vector<Entry> entries;
      if (!is_blank(*sector)) decode_entries(sector_at(*sector, 0), entries);
      return std::ranges::count(entries, generation, &Entry::taken) > 0;
    };
    const Call& call = start_presenting(kReceiver, generation);
    ASSERT_TRUE(world.run_until(
        [&] { return std::ranges::count_if(world.all_disks(), says_so) > 1; }, 1s, 10us));
    upon(kReceiver, {Moment::kReadSent, 1}, [this] { kill_host(kReceiver); });
    EXPECT_FALSE(call.granted());
  }
  // The same. On those disks its record lands, but not its area.
  void die_with_a_torn_claim(Generation generation, const Disks& torn) {
    wait(100ms);
    const SectorNo area = layout().area(*id_of(kReceiver));
    const Buffer before = contents(kA).read(area, 1);
    die_having_taken(generation);
    wait(10ms);
    for (const DiskNumber disk : torn) contents(disk).write(area, *before);
  }
  // Long enough to join with the ID of a host that died.
  void reboot_as_before(HostNumber host, HostId id) {
    reboot(host, {.host_id = id});
    ASSERT_TRUE(joins(host));
  }
};

TEST(Handover, OnlyTheGenerationThatWasGrantedResumes) {
  Migration stage;
  const Generation generation = stage.pause();
  EXPECT_THAT(stage.present(kGiver, generation - 1), outdated());
  EXPECT_THAT(stage.present(kGiver, generation + 1), outdated());
  EXPECT_THAT(stage.present(kReceiver, generation + 1), outdated());
  EXPECT_THAT(stage.acquire(kGiver, "vm"), busy());
  EXPECT_THAT(stage.acquire(kThird, "vm"), busy());
  EXPECT_TRUE(stage.view(kThird, {"vm"}).leases.at(0).offered);
  stage.wait(10min);
  EXPECT_GT(stage.present(kGiver, generation).generation, generation);
}

TEST(Handover, APresenterJustAheadOfTheOfferNeedsNoSecondBallot) {
  Migration stage;
  const Generation generation = stage.acquire(kGiver, "vm").generation;
  stage.wait(100ms);
  // A request that does not wait has only one ballot.
  EXPECT_THAT(stage.present(kReceiver, generation), busy());
  stage.wait(100ms);
  const auto& early = stage.start_presenting(kReceiver, generation);
  stage.wait(10ms);
  EXPECT_FALSE(early.granted());
  stage.offer(kGiver);
  EXPECT_GT(stage.await(early).generation, generation);
}

TEST(Handover, AnUnprivilegedUserCannotTakeAnothersOffer) {
  Migration stage;
  const Generation generation = stage.pause();
  for (const HostNumber host : {kGiver, kThird}) {
    Daemon& daemon = stage.world.boot(host)->daemon();
    AcquireResult result;
    daemon.process().run([&] {
      daemon.node().acquire({.lease = "vm", .wait = 5s, .presents = generation, .user = 1000},
                            [&](const AcquireResult& answer) { result = answer; });
    });
    stage.wait(10s);
    EXPECT_THAT(result, has_outcome(Outcome::kRefused));
  }
  EXPECT_THAT(stage.present(kReceiver, generation), granted());
}

TEST(Handover, AGuestThatRanElsewhereDoesNotResume) {
  for (const Duration pause : {Duration(0s), Duration(1min)}) {
    Migration stage;
    const Generation generation = stage.pause();
    ASSERT_THAT(stage.present(kReceiver, generation), granted());
    ASSERT_TRUE(stage.release(kReceiver, "vm"));
    stage.wait(pause);
    EXPECT_THAT(stage.present(kThird, generation), outdated());
    EXPECT_THAT(stage.present(kGiver, generation), outdated());
  }
}

TEST(Handover, AGiverThatHangsDelaysNoReceiverAndLetsNoSecondOneIn) {
  Migration stage;
  const Generation first = stage.pause();
  stage.freeze(kGiver, Part::kWholeHost, 8s);
  const Generation second = stage.present(kReceiver, first).generation;
  stage.offer(kReceiver);
  ASSERT_THAT(stage.present(kThird, second), granted());
  stage.clients(kReceiver).close_offer("vm");
  ASSERT_TRUE(stage.release(kThird, "vm"));
  stage.wait(5s);
  EXPECT_THAT(stage.present(kReceiver, first), outdated());
  EXPECT_THAT(stage.acquire(kReceiver, "vm", 30s), granted());
}

TEST(Handover, TheDaemonClosesATakenOfferThatItsClientForgot) {
  Migration stage;
  const Generation generation = stage.pause();
  stage.wait(5min);
  ASSERT_THAT(stage.present(kReceiver, generation), granted());
  ASSERT_TRUE(stage.release(kReceiver, "vm"));
  stage.wait(20s);
  EXPECT_EQ(stage.view(kGiver).own_entries, 0);
  EXPECT_EQ(stage.view(kReceiver).own_entries, 0);
  EXPECT_THAT(stage.acquire(kThird, "vm"), granted());
}

// The third host reads the one disk that the giver can write, and the receiver the other two.
TEST(Handover, AnOfferThatIsClosedOnOneDiskFreesNothing) {
  Migration stage;
  const Generation generation = stage.pause();
  stage.hide(kGiver, {kB, kC}, 5s);
  stage.hide(kThird, {kC}, 5s);
  stage.hide(kReceiver, {kA}, 5s);
  stage.clients(kGiver).close_offer("vm");
  stage.wait(20ms);
  EXPECT_THAT(stage.await(stage.ask(kThird, {.lease = "vm", .hold = 1ms})), busy());
  stage.wait(1s);
  stage.present(kReceiver, generation);
}

// The late presenter reads A while the offer is open, and C once the receiver has dropped its
// entry. The giver cannot write to C, so together they show an offer that nobody took.
TEST(Handover, APresenterWhoseReadIsSlowLooksAtTheOfferAgain) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Migration stage({.seed = seed, .hosts = 20});
    const Generation generation = stage.pause();
    ASSERT_THAT(stage.present(kReceiver, generation), granted());
    stage.clients(kReceiver).release("vm");
    // The receiver looks at the giver a second after its grant.
    stage.wait(950ms);
    ASSERT_THAT(stage.acquire(kThird, "vm"), busy());
    stage.hide(kGiver, {kC}, 5s);
    stage.hide(kThird, {kB}, 5s);
    const auto& late = stage.start_presenting(kThird, generation);
    stage.upon(kThird, {Moment::kReadSent, 1},
               [&] { stage.cut({kThird}, {kC}, Cut::kHoldRequests, 100ms); });
    stage.wait(10ms);
    stage.clients(kGiver).close_offer("vm");
    EXPECT_THAT(stage.await(late), outdated()) << "seed " << seed;
  }
}

// The same, for a presenter that has long lacked B, and so does not wait for it before it reads.
TEST(Handover, SoDoesOneThatWaitsForNoLostDisk) {
  for (uint32_t trial = 0; trial < 12; ++trial) {
    Migration stage({.seed = trial / 3, .hosts = 20});
    stage.hide(kThird, {kB});
    stage.wait(2min);
    const Generation generation = stage.pause();
    ASSERT_THAT(stage.present(kReceiver, generation), granted());
    stage.clients(kReceiver).release("vm");
    stage.wait(950ms);
    ASSERT_THAT(stage.acquire(kThird, "vm"), busy());
    stage.hide(kGiver, {kC}, 5s);
    const auto& late = stage.start_presenting(kThird, generation);
    stage.upon(kThird, {Moment::kReadSent, 1 + trial % 3},
               [&] { stage.cut({kThird}, {kC}, Cut::kHoldRequests, 100ms); });
    stage.wait(10ms);
    stage.clients(kGiver).close_offer("vm");
    EXPECT_THAT(stage.await(late), outdated()) << "trial " << trial;
  }
}

// Its claim alone could have won. The giver is slow to notice, so others must tell what it took.
TEST(Handover, AReceiverThatDiesAfterItsClaimUsesTheOfferUp) {
  for (const bool id_is_reused : {false, true}) {
    for (Duration phase = 0s; phase < 8s; phase += 1s) {
      Migration stage;
      stage.wait(phase);
      const Generation generation = stage.pause();
      const HostId id = *stage.id_of(kReceiver);
      stage.wait(1min - phase);
      stage.die_having_taken(generation);
      if (id_is_reused) stage.reboot_as_before(kReceiver, id);
      EXPECT_THAT(stage.present(kThird, generation, 2min), outdated());
      EXPECT_THAT(stage.acquire(kThird, "vm", 1min), granted());
    }
  }
}

// Its record says that it may have taken an offer, and the area that says which never landed.
TEST(Handover, AReceiverThatDiesWithItsClaimTornLeavesTheOfferOpen) {
  for (const bool area_is_blank : {false, true}) {
    Migration stage;
    const Generation generation = stage.pause();
    if (!area_is_blank) stage.acquire(kReceiver, "other");
    stage.die_with_a_torn_claim(generation, {kA, kB, kC});

    stage.wait(1min);
    EXPECT_THAT(stage.present(kThird, generation, 10s), granted()) << area_is_blank;
  }
}

// Its area may have landed on the disk that the giver cannot reach, and "outdated" is final.
TEST(Handover, AnOfferIsNotOutdatedWhileOnlyAnUnreadDiskCanSayWhoTookIt) {
  for (const bool landed : {false, true}) {
    Migration stage;
    const Generation generation = stage.pause();
    stage.acquire(kReceiver, "other");
    stage.die_with_a_torn_claim(generation, landed ? Disks{kA, kB} : Disks{kA, kB, kC});
    stage.cut({kGiver}, {kC}, Cut::kLoseRequests, 2min);

    stage.wait(1min);
    EXPECT_THAT(stage.present(kGiver, generation, 10s), has_outcome(Outcome::kUnavailable));
    stage.wait(1min);
    EXPECT_THAT(stage.present(kGiver, generation, 10s),
                has_outcome(landed ? Outcome::kOutdated : Outcome::kGranted));
  }
}

// The ID's next holder dies too, with its first record on the disks but not its area. Only its
// predecessor's sectors then say which offer was taken.
TEST(Handover, ASuccessorThatDiesWithItsFirstWriteTornHidesNoTakenOfferAndInventsNone) {
  for (const bool took_this_one : {false, true}) {
    for (Duration phase = 0s; phase < 8s; phase += 2s) {
      Migration stage;
      Generation generation = stage.pause();
      const HostId id = *stage.id_of(kReceiver);
      stage.wait(1min + phase);
      if (took_this_one) {
        stage.die_having_taken(generation);
      } else {
        // It dies while its entry still says that it took the offer before.
        generation = stage.present(kReceiver, generation).generation;
        stage.offer(kReceiver);
        generation = stage.present(kGiver, generation).generation;
        stage.clients(kReceiver).close_offer("vm");
        stage.offer(kGiver);
        stage.kill_host(kReceiver);
      }
      stage.wait(10ms);
      const SectorNo area = stage.layout().area(id);
      const Buffer before = stage.contents(kA).read(area, 1);
      stage.world.start(kReceiver, {.host_id = id});
      stage.upon(kReceiver, {Moment::kJoin, 1}, [&] { stage.kill_host(kReceiver); });
      stage.wait(10ms);
      for (const DiskNumber disk : {kA, kB, kC}) stage.contents(disk).write(area, *before);

      stage.wait(1min);
      EXPECT_THAT(stage.present(kThird, generation, 10s),
                  has_outcome(took_this_one ? Outcome::kOutdated : Outcome::kGranted));
    }
  }
}

// Late writes can wipe a verdict off the board, and a host that joins then thinks the giver alive.
TEST(Handover, ADeadGiversOfferIsVoidEvenIfTheVerdictIsLost) {
  Migration stage;
  const Generation generation = stage.pause();
  stage.kill_host(kGiver);
  stage.kill_host(kReceiver);
  const Range board = stage.layout().board();
  const Buffer no_verdicts = stage.contents(kA).read(board.first, board.count);
  ASSERT_THAT(stage.acquire(kThird, "vm", 2min), granted());
  ASSERT_TRUE(stage.release(kThird, "vm"));
  stage.kill_host(kThird);
  for (const DiskNumber disk : {kA, kB, kC}) stage.contents(disk).write(board.first, *no_verdicts);

  stage.world.start(kReceiver);
  EXPECT_THAT(stage.present(kReceiver, generation, 5min), outdated());
}

TEST(Handover, AMadeUpGenerationSpoilsNoLaterOffer) {
  Migration stage;
  stage.start_presenting(kThird, Generation{1} << 63);
  stage.upon(kThird, {Moment::kReadSent, 1}, [&] { stage.kill_host(kThird); });
  stage.wait(2min);
  const Generation generation = stage.pause();
  stage.wait(1min);
  EXPECT_THAT(stage.present(kReceiver, generation), granted());
}

// A record that says "an offer was taken" can land without the area that says which.
TEST(Handover, APresenterThatDiesAtAnyStepLeavesItsIdUsable) {
  for (const Point point : every_step(6)) {
    Migration stage;
    const Generation generation = stage.pause();
    const HostId id = *stage.id_of(kReceiver);
    stage.start_presenting(kReceiver, generation);
    stage.upon(kReceiver, point, [&] { stage.kill_host(kReceiver); });
    stage.reboot_as_before(kReceiver, id);
    stage.clients(kGiver).close_offer("vm");
    EXPECT_THAT(stage.acquire(kReceiver, "vm", 1min), granted()) << point;
  }
}

}  // namespace
}  // namespace tenure::sim
