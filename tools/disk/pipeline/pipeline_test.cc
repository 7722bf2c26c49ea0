#include "disk/pipeline/pipeline.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <semaphore>
#include <vector>

#include "base/test_folder.h"

namespace tenure::disk {
namespace {

using Kind = Request::Kind;
using JobPtr = Pipeline::JobPtr;

constexpr Instant kStart{1000s};

// Two workers' pipelines on one disk, in simulated time.
struct Rig : Sender {
  explicit Rig(uint64_t seed, std::function<void()> sync = {})
      : commit(store, std::move(sync), [this] { synced.release(); }),
        workers{Pipeline(medium, guard, 0, seed, enqueue_for(0), now),
                Pipeline(medium, guard, 1, ~seed, enqueue_for(1), now)} {}

  Pipeline::Enqueue enqueue_for(size_t worker) {
    return [this, worker](const JobPtr& job) {
      if (worker == 0 && first_queues) return queued.emplace_back(job), void();
      workers[worker].start(job, now);
    };
  }

  void finish(const JobPtr& job, bool) override { answered.push_back(job); }

  JobPtr submit(size_t worker, Kind kind, SectorNo first, uint32_t count = 1) {
    auto job = std::make_shared<Job>(Job{.target = {.host = worker}, .sender = this});
    job->request = {kind, 0, first * kSectorBytes, static_cast<uint32_t>(count * kSectorBytes)};
    job->request.allocate();
    std::ranges::fill(job->request.bytes(), 1);
    workers[worker].submit(job, now);
    return job;
  }

  JobPtr submit_to_an_image() {
    auto job = std::make_shared<Job>(Job{.target = {.images = true}, .sender = this});
    job->request = {Kind::kWrite, 0, 0, kSectorBytes};
    job->request.allocate();
    std::ranges::copy(encode_image_sector("vm", 1).value(), job->request.bytes().begin());
    workers[0].submit(job, now);
    return job;
  }

  void set(const Handling& handling) {
    for (Pipeline& worker : workers) {
      worker.set_conditions(std::make_shared<Conditions>(Conditions{handling, handling}), now);
    }
  }

  void run_for(Span span) {
    for (const Instant end = now + span; now < end;) {
      now += 5ms;
      for (size_t i = first_runs ? 0 : 1; i < workers.size(); ++i) {
        workers[i].saw_hang_ups(now);
        workers[i].run_due(now);
      }
    }
  }

  // The second worker's host sends a round of a drain check, which changes no sector that counts.
  // Returns whether it is answered in time.
  bool probe(Span patience = 1min) {
    answered.clear();
    std::vector<JobPtr> round;
    while (round.size() < 15) round.push_back(submit(1, Kind::kWrite, 64 + round.size()));
    for (const Instant end = now + patience; answered.size() < 15 && now < end;) run_for(5ms);
    return answered.size() == 15;
  }

  void abandon_a_write_to_each_sector() {
    for (SectorNo first = 0; first < 64; first += 2) {
      workers[0].abandon(submit(0, Kind::kWrite, first, 2), now);
    }
  }

  size_t landed_sectors() {
    std::vector<uint8_t> bytes(64 * kSectorBytes);
    store.read(0, bytes);
    return std::ranges::count(bytes, 1) / kSectorBytes;
  }

  Instant now = kStart;
  bool first_runs = true;
  bool first_queues = false;
  std::vector<std::weak_ptr<Job>> queued;
  std::vector<JobPtr> answered;
  std::counting_semaphore<> synced{0};
  TempFolder folder;
  Store store{folder / "disk", 128 * kSectorBytes};
  Records records{"", 0};
  GroupCommit commit;
  Medium medium{store, commit, records};
  DrainGuard guard{2, now, [] {}};
  std::array<Pipeline, 2> workers;
};

TEST(Pipeline, NeitherAWriteNorAReadOfItIsAnsweredBeforeASyncThatBeganAfterIt) {
  std::counting_semaphore<> began(0);
  std::counting_semaphore<> may_end(0);
  Rig rig(1, [&] {
    began.release();
    may_end.acquire();
  });
  const auto end_sync = [&] {
    may_end.release();
    rig.synced.acquire();
    rig.run_for(5ms);
  };
  const JobPtr first = rig.submit(0, Kind::kWrite, 0);
  began.acquire();
  const JobPtr second = rig.submit(0, Kind::kWrite, 1);
  const JobPtr read = rig.submit(1, Kind::kRead, 1);
  rig.run_for(1s);
  EXPECT_THAT(rig.answered, testing::IsEmpty());
  end_sync();
  EXPECT_THAT(rig.answered, testing::ElementsAre(first));
  end_sync();
  EXPECT_THAT(rig.answered, testing::ElementsAre(first, second, read));
}

TEST(Pipeline, AnImageWriteIsNotAnsweredBeforeItsRecordIsSynced) {
  std::binary_semaphore may_end(0);
  Rig rig(1, [&] { may_end.acquire(); });
  const auto write = rig.submit_to_an_image();
  rig.run_for(1s);
  const bool waited = rig.answered.empty();
  may_end.release();
  ASSERT_TRUE(waited);
  rig.synced.acquire();
  rig.run_for(5ms);
  EXPECT_THAT(rig.answered, testing::ElementsAre(write));
}

TEST(Pipeline, AStallHoldsWhatWasAlreadyUnderWay) {
  Rig rig(1);
  rig.set({.speed = {.latency_ms = 500}});
  const JobPtr write = rig.submit(0, Kind::kWrite, 0, 8);
  rig.set({.stalled = true});
  rig.run_for(10s);
  EXPECT_EQ(rig.landed_sectors() + rig.answered.size(), 0);
  rig.set({});
  rig.run_for(2 * Pipeline::kBacklogSpread);
  EXPECT_EQ(rig.landed_sectors(), 8);
  EXPECT_THAT(rig.answered, testing::ElementsAre(write));
}

TEST(Pipeline, AbandonedWritesLingerUntilTheAnswerThatCouldEndADrainCheck) {
  Rig rig(1);
  rig.set({.speed = {.latency_ms = 1e6}});
  rig.abandon_a_write_to_each_sector();
  rig.set({.speed = {.latency_ms = 10}});
  for (int reads = 0; reads < 100; ++reads) {
    rig.submit(1, Kind::kRead, 0);
    rig.run_for(100ms);
  }
  const size_t early = rig.landed_sectors();
  EXPECT_THAT(early, testing::AllOf(testing::Gt(0), testing::Lt(64)));
  for (int rounds = 0; rounds < 9; ++rounds) {
    ASSERT_TRUE(rig.probe());
    rig.run_for(1s);
  }
  EXPECT_EQ(rig.landed_sectors(), early);
  ASSERT_TRUE(rig.probe());
  EXPECT_EQ(rig.landed_sectors(), 64);
}

TEST(Pipeline, AbandonedImageWritesOutlastTheLighterChecks) {
  Rig rig(1);
  rig.set({.speed = {.latency_ms = 1e6}});
  for (int writes = 0; writes < 20; ++writes)
    rig.workers[0].abandon(rig.submit_to_an_image(), rig.now);
  rig.set({.speed = {.latency_ms = 10}});
  rig.run_for(2s);
  const size_t lingering = rig.workers[0].late_writes();
  ASSERT_GT(lingering, 0);
  for (int probes = 15; probes < 257; probes += 15) {
    ASSERT_TRUE(rig.probe());
    rig.run_for(1s);
  }
  EXPECT_EQ(rig.workers[0].late_writes(), lingering);
  ASSERT_TRUE(rig.probe());
  EXPECT_EQ(rig.workers[0].late_writes(), 0);
}

TEST(Pipeline, NoDrainCheckPassesWhileAWorkerThatHoldsWritesBackIsStarved) {
  for (const int starved_from : {0, 9}) {
    Rig rig(1);
    rig.set({.speed = {.latency_ms = 1e6}});
    rig.abandon_a_write_to_each_sector();
    rig.set({.speed = {.latency_ms = 10}});
    int rounds = 0;
    for (; rounds < 10; ++rounds) {
      rig.first_runs = rounds < starved_from;
      if (!rig.probe(1s)) break;
      rig.run_for(300ms);
    }
    EXPECT_LT(rounds, 10);
  }
}

TEST(Pipeline, AnAbandonedWriteInTheQueueGetsNoHelp) {
  Rig rig(1);
  rig.first_queues = true;
  rig.abandon_a_write_to_each_sector();
  for (int rounds = 0; rounds < 20; ++rounds) {
    ASSERT_TRUE(rig.probe());
    rig.run_for(300ms);
  }
  EXPECT_EQ(rig.landed_sectors(), 0);
  for (const auto& job : rig.queued) rig.workers[0].start(job.lock(), rig.now);
  EXPECT_EQ(rig.landed_sectors(), 64);
  EXPECT_EQ(rig.workers[0].late_writes(), 0);
}

TEST(Pipeline, AWriteAbandonedBehindACutLandsOnlyIfTheCutHealsBeforeItIsDue) {
  Rig rig(1);
  rig.set({.cuts = {{0, CutMode::kSilent}}});
  rig.abandon_a_write_to_each_sector();
  rig.run_for(LateWrites::kSoon);
  EXPECT_EQ(rig.landed_sectors(), 0);
  rig.set({});
  for (int rounds = 0; rounds < 10; ++rounds) {
    rig.run_for(300ms);
    ASSERT_TRUE(rig.probe());
  }
  EXPECT_THAT(rig.landed_sectors(), testing::AllOf(testing::Gt(0), testing::Lt(64)));
  EXPECT_EQ(rig.workers[0].late_writes(), 0);
}

}  // namespace
}  // namespace tenure::disk
