// Making a cluster, and what other users of the arrays can do to its disks.

#include "protocol/admin/format.h"

#include "protocol/io/porch.h"
#include "protocol/layout/header.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// One run of `tenure format`, over a host's paths.
class Formatter {
 public:
  Formatter(World& world, HostNumber host, const Disks& order = {kA, kB, kC})
      : runtime_(world.start_tool(host)) {
    std::vector<Disk*> disks;
    for (const DiskNumber disk : order) disks.push_back(runtime_.disks().at(disk));
    // The layouts differ, so no mixture of two runs is sound.
    process().run([&] { task_.emplace(run(disks, 2 + host)).start(); });
  }
  Formatter(const Formatter&) = delete;
  ~Formatter() { runtime_.kill(); }

  Process& process() { return runtime_.process(); }
  bool ended() const { return result.has_value(); }
  bool succeeded() const { return result && *result; }

  std::optional<Result<>> result;

 private:
  Task<> run(std::vector<Disk*> disks, HostId hosts) {
    result = co_await format_disks(runtime_.scheduler(), disks, {*Timers::profile("fast"), hosts});
    process().emit([this] { runtime_.kill(); });
  }

  Runtime& runtime_;
  std::optional<Task<>> task_;
};

struct BlankDisks {
  explicit BlankDisks(uint64_t seed) : world({.seed = seed, .hostility = kHostile}) {
    for (const DiskNumber disk : world.all_disks()) contents(disk) = world.blank_disk();
  }
  ~BlankDisks() { EXPECT_THAT(world.context().failures, testing::IsEmpty()); }

  Storage& contents(DiskNumber disk) { return world.array(disk).storage(); }
  Label label(DiskNumber disk) {
    return decode_headers(*contents(disk).read(Layout::kHeaders.first, Layout::kHeaders.count));
  }
  void await(const Formatter& run) {
    ASSERT_TRUE(world.run_until([&] { return run.ended(); }, 10min));
  }

  // At most one has succeeded, and if none has, another still can.
  void expect_one_sound_cluster(std::initializer_list<const Formatter*> runs) {
    for (const Formatter* run : runs) await(*run);
    world.run_for(1min);
    const auto successes = std::ranges::count_if(runs, &Formatter::succeeded);
    ASSERT_LE(successes, 1);
    if (successes == 0) {
      const Formatter another(world, kHolder);
      await(another);
      ASSERT_TRUE(another.succeeded()) << another.result->error();
    }
    const Cluster cluster = label(kA).cluster;
    const Extent fresh = encode_fresh_hosts(cluster);
    for (const DiskNumber disk : world.all_disks()) {
      ASSERT_EQ(label(disk).kind, Label::Kind::kTenure);
      ASSERT_EQ(label(disk).cluster, cluster);
      ASSERT_TRUE(*contents(disk).read(fresh.first, fresh.data->size() / kSectorBytes) ==
                  *fresh.data);
    }
  }

  World world;
};

// More than there are before a run has taken every disk, and written to each.
constexpr uint32_t kStepsOfAFormat = 24;

TEST(TwoFormats, OneWinsWhereverTheOtherIsFrozen) {
  for (const Point point : every_step(kStepsOfAFormat)) {
    SCOPED_TRACE(point);
    BlankDisks disks(point.nth);
    Formatter sleeper(disks.world, kHolder);
    disks.world.context().traps.set(kHolder, point.moment, point.nth,
                                    [&](DiskNumber) { sleeper.process().freeze(9s); });
    disks.world.run_for(1s);
    const Formatter other(disks.world, kRival);
    disks.expect_one_sound_cluster({&sleeper, &other});
    disks.world.context().traps.clear();
  }
}

// Short freezes and slow writes put the steps of three runs in every order.
TEST(TwoFormats, AtMostOneWinsInAnyOrderOfStepsAndOfDisks) {
  for (uint64_t seed = 1; seed <= 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    BlankDisks disks(seed);
    Random& random = disks.world.context().random;
    std::deque<Formatter> runs;
    for (const HostNumber host : disks.world.all_hosts()) {
      Disks order{kA, kB, kC};
      if (seed % 4 == 0) random.shuffle(order);
      Formatter& run = runs.emplace_back(disks.world, host, order);
      for (uint32_t nth = 5; nth <= kStepsOfAFormat; ++nth) {
        disks.world.context().traps.set(host, Moment::kWriteSent, nth, [&](DiskNumber) {
          if (random.chance(0.4)) run.process().freeze(random.any_scale(100us, 500ms));
        });
      }
    }
    disks.expect_one_sound_cluster({&runs[0], &runs[1], &runs[2]});
  }
}

Task<> enter_porch(Runtime& runtime, uint64_t run, size_t& in) {
  RawDisk disk(runtime.scheduler(), *runtime.disks().at(kA), kA);
  EXPECT_TRUE(co_await disk.connect());
  Porch porch(runtime.scheduler(), disk, run);
  if (co_await porch.enter()) ++in;
}

// A format looks at the disk once more when it is in, which would hide most of the porch's faults.
TEST(TwoFormats, ThePorchLetsExactlyOneIn) {
  BlankDisks disks(1);
  Context& context = disks.world.context();
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    disks.contents(kA) = disks.world.blank_disk();
    size_t in = 0;
    std::vector<Runtime*> runtimes;
    Tasks runs;
    for (const HostNumber host : disks.world.all_hosts()) {
      Runtime& runtime = *runtimes.emplace_back(&disks.world.start_tool(host));
      for (uint32_t nth = 1; nth <= 8; ++nth) {
        const auto dawdle = [&](DiskNumber) {
          runtime.process().freeze(context.random.any_scale(1ms, 1s));
        };
        context.traps.set(host, Moment::kWriteSent, nth, dawdle);
        context.traps.set(host, Moment::kReadSent, nth, dawdle);
      }
      runtime.process().run([&] { runs.spawn(enter_porch(runtime, host + 1, in)); });
    }
    disks.world.run_for(1min);
    EXPECT_EQ(in, 1) << round;
    context.traps.clear();
    for (Runtime* runtime : runtimes) runtime->kill();
  }
}

// One write of the first run lands when the second has finished.
TEST(TwoFormats, ALateWriteDamagesNothing) {
  for (uint32_t nth = 1; nth <= kStepsOfAFormat; ++nth) {
    SCOPED_TRACE(nth);
    BlankDisks disks(nth);
    Faults faults(disks.world);
    Formatter late(disks.world, kHolder);
    disks.world.context().traps.set(kHolder, Moment::kWriteSent, nth, [&](DiskNumber disk) {
      faults.cut({kHolder}, {disk}, Cut::kHoldRequests, 9s);
    });
    disks.world.run_for(1s);
    const Formatter other(disks.world, kRival);
    disks.expect_one_sound_cluster({&late, &other});
  }
}

TEST(TwoFormats, OneThatIsCutShortIsNamed) {
  BlankDisks disks(1);
  {
    const Formatter killed(disks.world, kHolder);
    ASSERT_TRUE(disks.world.run_until([&] { return !is_blank(*disks.contents(kA).read(0, 1)); },
                                      1min, 100us));
  }
  const Formatter next(disks.world, kRival);
  disks.await(next);
  ASSERT_FALSE(next.succeeded());
  EXPECT_THAT(next.result->error(), HasSubstr("one was cut short"));
}

TEST(ThinPool, AFormatAndARepairLeaveNoSectorThatHostsWriteBlank) {
  Stage cluster;
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  for (const DiskNumber disk : {kA, kC})
    EXPECT_EQ(cluster.first_blank_sector(disk, cluster.layout()), std::nullopt) << disk;
}

TEST(StrayWrites, NothingInTheMarginsOfEveryDiskStopsAnything) {
  for (const uint8_t byte : {0, 0xee}) {
    Stage cluster;
    const Generation held = cluster.acquire(kHolder, "vm").generation;
    const Bytes margin(Layout::kMargin * kSectorBytes, byte);
    for (const DiskNumber disk : {kA, kB, kC}) {
      cluster.contents(disk).write(0, margin);
      cluster.contents(disk).write(cluster.layout().sectors() - Layout::kMargin, margin);
    }
    for (const DiskNumber disk : {kA, kB, kC}) {
      cluster.crash_disk(disk, 1ms, 1s);
      cluster.wait(1min);
    }
    cluster.reboot(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    EXPECT_EQ(cluster.acquire(kRival, "vm").holder.value().generation, held);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

}  // namespace
}  // namespace tenure::sim
