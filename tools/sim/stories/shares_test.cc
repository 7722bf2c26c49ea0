// Many readers or one writer.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::SizeIs;

constexpr HostNumber kReader = 0;
constexpr HostNumber kWriter = 1;
constexpr HostNumber kOther = 2;

class Library : public Stage {
 public:
  using Stage::Stage;

  const Call& start_reading(HostNumber host, Duration wait = {}, Generation presents = 0) {
    return ask(
        host,
        {.lease = lease, .wait = wait, .write_every = 500ms, .presents = presents, .shared = true});
  }
  AcquireResult read(HostNumber host, Duration wait = {}) {
    return await(start_reading(host, wait));
  }
  AcquireResult present(HostNumber host, Generation generation, Duration wait = {}) {
    return await(start_reading(host, wait, generation));
  }
  AcquireResult write(HostNumber host, Duration wait = {}) { return acquire(host, lease, wait); }
  void offer(HostNumber host) {
    clients(host).offer(lease, [](const std::optional<Ask>& ask) { EXPECT_TRUE(ask); });
    wait(20ms);
  }
  // The host takes a share and offers it.
  Generation pause(HostNumber host) {
    const Generation generation = read(host).generation;
    offer(host);
    return generation;
  }
  std::vector<Holder> readers(HostNumber asker) {
    return view(asker, {lease}).leases.at(0).readers;
  }

  // The reads that all disks serve while `step` runs.
  uint64_t reads_during(const Step& step) {
    for (const DiskNumber disk : world.all_disks()) world.array(disk).take_io();
    step();
    uint64_t reads = 0;
    for (const DiskNumber disk : world.all_disks()) reads += world.array(disk).take_io().reads;
    return reads;
  }

  const std::string lease = image_on(kA);
};

TEST(Shares, ReadersKeepOutOnlyWritersAndTheirGenerationsLieBetweenThem) {
  Library stage;
  const Generation before = stage.write(kWriter).generation;
  EXPECT_THAT(stage.read(kReader), busy());
  EXPECT_THAT(stage.read(kWriter), busy());
  ASSERT_TRUE(stage.release(kWriter, stage.lease));

  const Generation first = stage.read(kReader).generation;
  const Generation second = stage.read(kOther).generation;
  EXPECT_GT(std::min(first, second), before);
  EXPECT_EQ(stage.read(kReader).generation, first);
  EXPECT_THAT(stage.readers(kWriter), SizeIs(2));
  EXPECT_FALSE(stage.holder_of(stage.lease, kWriter));

  ASSERT_TRUE(stage.release(kOther, stage.lease));
  for (const HostNumber host : {kReader, kWriter}) {
    const AcquireResult refusal = stage.write(host);
    EXPECT_THAT(refusal, busy());
    EXPECT_THAT(refusal.reason, HasSubstr("shared by host"));
    EXPECT_THAT(stage.readers(host), ElementsAre(refusal.holder));
  }
  ASSERT_TRUE(stage.release(kReader, stage.lease));
  EXPECT_GT(stage.write(kWriter).generation, std::max(first, second));
}

TEST(Shares, AHostSharesUntilItsLastReaderHasGone) {
  Library stage;
  stage.ask(kReader, {.lease = stage.lease, .hold = 1s, .shared = true});
  stage.ask(kReader, {.lease = stage.lease, .hold = 3s, .shared = true});
  stage.wait(2s);
  EXPECT_THAT(stage.write(kWriter), busy());
  stage.wait(2s);
  EXPECT_THAT(stage.write(kWriter), granted());
}

TEST(Shares, AOneShotWriterDoesNotGetTheReaderBehindItRefused) {
  Library stage;
  ASSERT_THAT(stage.read(kOther), granted());
  for (int round = 0; round < 2; ++round) {
    const auto& writer = stage.ask(kReader, stage.lease);
    EXPECT_THAT(stage.read(kReader), granted());
    EXPECT_THAT(stage.await(writer), busy());
  }
}

TEST(Shares, AWaitingWriterKeepsNewReadersOutUntilItGivesUp) {
  for (const HostNumber writers_host : {kWriter, kReader}) {
    Library stage;
    ASSERT_THAT(stage.read(kReader), granted());
    stage.wait(1min);
    const auto& writer = stage.ask(writers_host, stage.lease, 5min);
    stage.wait(1min);
    EXPECT_THAT(stage.read(kReader).reason, HasSubstr("an earlier request"));
    if (writers_host == kWriter) EXPECT_THAT(stage.read(kOther), busy());
    const auto& reader = stage.start_reading(kReader, 10min);
    EXPECT_THAT(stage.await(writer), has_outcome(Outcome::kTimeout));
    EXPECT_THAT(stage.await(reader), granted());
    EXPECT_LT(reader.returned, writer.returned + 1s);
  }
}

TEST(Shares, ASlowReaderKeepsItsTurnAmongWriters) {
  Library stage;
  ASSERT_THAT(stage.write(kWriter), granted());
  const auto& reader = stage.start_reading(kReader, 1min);
  stage.wait(200ms);
  // The refusal tells its host who waits.
  ASSERT_THAT(stage.write(kOther), busy());
  const auto& writer = stage.ask(kOther, stage.lease, 1min);
  stage.wait(200ms);
  stage.freeze(kReader, Part::kDaemon, 500ms);
  ASSERT_TRUE(stage.release(kWriter, stage.lease));
  stage.wait(5s);
  EXPECT_TRUE(reader.granted());
  EXPECT_FALSE(writer.result);
}

TEST(Shares, AWriterThatDiesInLineHoldsReadersUpOnlyUntilItsVerdict) {
  Library stage;
  ASSERT_THAT(stage.read(kReader), granted());
  stage.ask(kWriter, stage.lease, 1h);
  stage.wait(1s);
  stage.kill_host(kWriter);
  EXPECT_THAT(stage.read(kOther, stage.world.setup().timers.fence + 3s), granted());
}

TEST(Shares, AWriterWaitsForADeadReadersDrainAndSoDoesAReaderThatWrites) {
  Library stage({.hostility = kHostile});
  ASSERT_THAT(stage.read(kReader), granted());
  stage.stall({kA}, 2min);
  stage.wait(1s);
  stage.kill_host(kReader);
  EXPECT_THAT(stage.write(kWriter), busy());
  stage.wait(1min);
  EXPECT_EQ(stage.read(kOther).disks, DiskSet().set(kA));
  const Ask with_no_disks{.lease = stage.lease, .hold = 1ms, .election = true, .shared = true};
  EXPECT_THAT(stage.await(stage.ask(kOther, with_no_disks)), granted());
  stage.wait(1s);
  EXPECT_EQ(stage.write(kWriter).disks, DiskSet().set(kA));
  EXPECT_THAT(stage.write(kWriter, 2min), granted());
}

// Each turn takes several round trips, so one for each page of the board would show.
TEST(Shares, AWriterTakesOneTurnAfterManyDeadReadersOnSlowDisks) {
  Library stage({.hosts = 400});
  for (HostNumber host = 2; host < 200; ++host)
    stage.ask(host, {.lease = stage.lease, .shared = true});
  stage.wait(1min);
  stage.slow({kA, kB, kC}, {.latency = 100ms}, kForGood);
  for (HostNumber host = 2; host < 200; ++host) stage.kill_host(host);
  EXPECT_THAT(stage.write(kWriter, kFailover + 8s), granted());
}

// Their verdicts are on many pages of the board, and the writer polls only one.
TEST(Shares, AWriterFollowsManyDeadReadersAsSoonAsOne) {
  Library stage({.hosts = 400});
  for (HostNumber host = 2; host < 200; ++host)
    stage.ask(host, {.lease = stage.lease, .shared = true});
  stage.wait(1min);
  for (HostNumber host = 2; host < 200; ++host) stage.kill_host(host);
  EXPECT_THAT(stage.write(kWriter, stage.world.setup().timers.fence + 3s), granted());
}

// The first reader names no disk, and so proves nothing for the second.
TEST(Shares, EachReaderWaitsForItsOwnDiskToDrainADeadWriter) {
  Library stage({.hostility = kHostile});
  ASSERT_THAT(stage.await(stage.ask(kWriter, {.lease = stage.lease})), granted());
  stage.stall({kA}, 2min);
  stage.wait(1s);
  stage.kill_host(kWriter);
  const auto& first =
      stage.ask(kReader, {.lease = stage.lease, .wait = 1min, .election = true, .shared = true});
  const auto& second = stage.start_reading(kReader, 3min);
  ASSERT_THAT(stage.await(first), granted());
  ASSERT_THAT(stage.await(second), granted());
  EXPECT_GT(second.returned, first.returned + 1min);
}

TEST(Shares, AReaderThatDiesOnALiveHostIsDrainedFor) {
  Library stage({.hostility = kHostile});
  ASSERT_THAT(stage.read(kReader), granted());
  stage.stall({kA}, 20s);
  stage.wait(1s);
  stage.clients(kReader).crash_holder(stage.lease);
  stage.wait(10s);
  EXPECT_EQ(stage.write(kWriter).disks, DiskSet().set(kA));
  EXPECT_EQ(stage.write(kReader).disks, DiskSet().set(kA));
  EXPECT_THAT(stage.write(kWriter, 1min), granted());
}

TEST(Shares, ADeadReadersReleaseIsNotDoneBeforeItsDrainEvenAfterARestart) {
  Library stage;
  ASSERT_THAT(stage.read(kReader), granted());
  stage.stall({kA}, 20s);
  stage.clients(kReader).crash_holder(stage.lease);
  stage.wait(1s);
  stage.kill_daemon(kReader, 10ms);
  stage.wait(10s);
  EXPECT_THAT(stage.clients(kReader).releasing(), ElementsAre(stage.lease));
  ASSERT_TRUE(stage.release(kReader, stage.lease));
  EXPECT_THAT(stage.write(kWriter), granted());
}

TEST(Shares, AReaderAndAWriterNeverBothWinWhereverOneFreezes) {
  for (const bool reader_freezes : {false, true}) {
    for (const Point point : every_step(4)) {
      Library stage;
      const auto ask = [&](bool reads) -> const Story::Call& {
        return reads ? stage.start_reading(kReader, 10s) : stage.ask(kWriter, stage.lease, 10s);
      };
      const auto& slow = ask(reader_freezes);
      stage.freeze_at(slow.host, point, 2s);
      const auto& quick = ask(!reader_freezes);
      stage.wait(15s);
      EXPECT_NE(slow.granted(), quick.granted()) << point;
    }
  }
}

TEST(Shares, NeitherAReaderNorARefusedWriterReadsEveryReadersArea) {
  constexpr HostNumber kReaders = 150;
  Library stage({.hosts = kReaders + 2});
  for (HostNumber host = 2; host < kReaders + 2; ++host) stage.start_reading(host);
  stage.wait(1min);
  EXPECT_LT(stage.reads_during([&] { EXPECT_THAT(stage.read(kReader), granted()); }), 12);
  EXPECT_LT(stage.reads_during([&] { EXPECT_THAT(stage.write(kWriter), busy()); }), 20);
  EXPECT_THAT(stage.readers(kWriter), SizeIs(kReaders + 1));

  // The writer's records still name them all.
  for (const HostNumber host : stage.world.all_hosts()) stage.clients(host).release(stage.lease);
  stage.wait(100ms);
  const auto writers_reads = [&] {
    uint64_t reads = 0;
    for (const auto& disk : stage.world.boot(kWriter)->daemon().node().vitals().disks) {
      for (const uint64_t count : disk.traffic.reads.latency.counts) reads += count;
    }
    return reads;
  };
  const uint64_t before = writers_reads();
  EXPECT_THAT(stage.write(kWriter), granted());
  // Its ballot reads the table from each disk.
  EXPECT_GE(writers_reads() - before, 3);
  EXPECT_LT(writers_reads() - before, 35);
}

TEST(Shares, TheReadersThatAskTogetherOnOneHostNeedOneBallot) {
  Library stage;
  const uint64_t reads = stage.reads_during([&] {
    for (int guest = 1; guest < 150; ++guest) stage.start_reading(kReader);
    stage.read(kReader);
  });
  EXPECT_THAT(stage.clients(kReader).holdings(), SizeIs(150));
  EXPECT_LT(reads, 20);
}

TEST(Shares, AShareCarriesNoValue) {
  Library stage;
  EXPECT_THAT(stage.await(stage.ask(kReader, {.lease = "vm", .shared = true, .value = "a"})),
              has_outcome(Outcome::kRefused));
}

TEST(ShareHandover, AGuestMovesPastAWaitingWriter) {
  Library stage;
  const Generation generation = stage.read(kReader).generation;
  const auto& writer = stage.ask(kWriter, stage.lease, 1h);
  stage.wait(1s);
  const auto& early = stage.start_reading(kOther, 1min, generation);
  stage.wait(5s);
  EXPECT_FALSE(early.result);
  stage.offer(kReader);
  ASSERT_THAT(stage.await(early), granted());
  stage.clients(kReader).close_offer(stage.lease);
  stage.wait(1min);
  EXPECT_FALSE(writer.result);
  EXPECT_THAT(stage.readers(kWriter), ElementsAre(Field(&Holder::id, stage.id_of(kOther))));
  ASSERT_TRUE(stage.release(kOther, stage.lease));
  EXPECT_THAT(stage.await(writer), granted());
}

TEST(ShareHandover, APresenterWaitsForAShareThatStillShowsAsAClaim) {
  Library stage;
  stage.when(
      kReader, Moment::kReadServed,
      [&](DiskNumber) { stage.cut({kReader}, {kA, kB, kC}, Cut::kHoldRequests, 3s); }, 2);
  const Generation generation = stage.read(kReader).generation;
  const auto& presenter = stage.start_reading(kOther, 1min, generation);
  stage.wait(1s);
  ASSERT_THAT(stage.readers(kWriter), testing::IsEmpty());
  stage.offer(kReader);
  EXPECT_THAT(stage.await(presenter), granted());
}

// L23.
TEST(ShareHandover, AnEarlyPresenterLetsItsHostsOtherReadersBy) {
  for (Duration phase = 0ms; phase < 1100ms; phase += 99ms) {
    Library stage;
    const Generation awaited = stage.read(kReader).generation;
    stage.wait(1s);
    const Generation open = stage.pause(kWriter);
    const auto& early = stage.start_reading(kOther, 1min, awaited);
    stage.wait(5s + phase);
    EXPECT_THAT(stage.present(kOther, open), granted());
    EXPECT_THAT(stage.read(kOther), granted());
    EXPECT_FALSE(early.result);
    stage.offer(kReader);
    EXPECT_THAT(stage.await(early), granted());
  }
}

// L27. Each presenter looks again each second, which is less than a ballot takes.
TEST(ShareHandover, EarlyPresentersCutNoFirstBallotShort) {
  for (const bool presents : {false, true}) {
    for (const Duration latency : {150ms, 300ms, 600ms}) {
      constexpr HostNumber kHosts = 7;
      Library stage({.hosts = kHosts});
      for (HostNumber giver = kOther + 1; giver < kHosts; ++giver) {
        stage.start_reading(kOther, 5min, stage.read(giver).generation);
        stage.wait(1s);
      }
      const Generation open = stage.pause(kWriter);
      stage.slow({kA, kB, kC}, {.latency = latency}, kForGood);
      stage.wait(5s);
      const auto& call = stage.start_reading(kOther, {}, presents ? open : 0);
      stage.wait(15s);
      ASSERT_TRUE(call.result) << presents << " " << latency.count();
      EXPECT_THAT(*call.result, granted());
    }
  }
}

TEST(ShareHandover, AnOfferKeepsOutOnlyWritersAndIsNotUsedUp) {
  Library stage;
  const Generation generation = stage.pause(kReader);
  EXPECT_THAT(stage.write(kWriter), busy());
  EXPECT_THAT(stage.await(stage.ask(kWriter, {.lease = stage.lease, .presents = generation})),
              has_outcome(Outcome::kOutdated));
  EXPECT_THAT(stage.present(kOther, generation + 1), has_outcome(Outcome::kOutdated));
  EXPECT_THAT(stage.read(kWriter), granted());
  for (const HostNumber host : {kOther, kReader, kOther})
    EXPECT_THAT(stage.present(host, generation), granted());
}

TEST(ShareHandover, AGuestDoesNotResumeAfterAWriter) {
  Library stage;
  const Generation generation = stage.pause(kReader);
  stage.clients(kReader).close_offer(stage.lease);
  const Generation writers = stage.write(kWriter, 1s).generation;
  stage.offer(kWriter);
  for (const HostNumber host : {kReader, kWriter}) {
    EXPECT_THAT(stage.present(host, writers), has_outcome(Outcome::kOutdated));
    EXPECT_THAT(stage.present(host, generation), has_outcome(Outcome::kOutdated));
  }
  stage.clients(kWriter).close_offer(stage.lease);
  ASSERT_THAT(stage.read(kReader, 1s), granted());
  EXPECT_THAT(stage.present(kOther, generation), has_outcome(Outcome::kOutdated));
}

// The writer reads the one disk that the giver can write, and the presenter the other two.
TEST(ShareHandover, AShareThatEndsOnOneDiskProvesNothing) {
  for (const bool offered : {false, true}) {
    Library stage;
    const Generation generation =
        stage.await(stage.ask(kReader, {.lease = stage.lease, .shared = true})).generation;
    if (offered) stage.offer(kReader);
    const NoRipening no_ripening(stage.world);
    stage.wait(20ms);
    stage.hide(kReader, {kB, kC}, 5s);
    stage.hide(kWriter, {kC}, 5s);
    stage.hide(kOther, {kA}, 5s);
    stage.clients(kReader).release(stage.lease);
    stage.wait(20ms);
    const auto& writer = stage.ask(kWriter, {.lease = stage.lease, .hold = 1ms});
    stage.wait(1s);
    const auto& presenter = stage.start_reading(kOther, {}, generation);
    stage.await(presenter);
    EXPECT_EQ(writer.granted(), !offered);
    EXPECT_EQ(presenter.granted(), offered);
  }
}

// Late writes can wipe a verdict off the board, and a host that joins then thinks the giver alive.
TEST(ShareHandover, ADeadGiversShareIsVoidEvenIfTheVerdictIsLost) {
  Library stage;
  const Generation generation = stage.pause(kReader);
  stage.kill_host(kReader);
  stage.kill_host(kOther);
  const Range board = stage.layout().board();
  const Buffer no_verdicts = stage.contents(kA).read(board.first, board.count);
  ASSERT_THAT(stage.write(kWriter, 2min), granted());
  ASSERT_TRUE(stage.release(kWriter, stage.lease));
  stage.kill_host(kWriter);
  for (const DiskNumber disk : {kA, kB, kC}) stage.contents(disk).write(board.first, *no_verdicts);

  stage.world.start(kOther);
  EXPECT_THAT(stage.present(kOther, generation, 5min), has_outcome(Outcome::kOutdated));
}

}  // namespace
}  // namespace tenure::sim
