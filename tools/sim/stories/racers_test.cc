// What a fleet's waiters for one host's leases cost the disks, which the other acquires need too.

#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

constexpr HostNumber kHosts = 80;
constexpr int kLeases = 60;

class Racers : public Storm {
 public:
  explicit Racers(Grouping grouping) : Storm({.hosts = kHosts, .grouping = grouping}, 0) {
    wait(20s);
    for (int lease = 0; lease < kLeases; ++lease)
      acquire(kHolder, names.emplace_back(fmt::format("vm-{}", lease)));
    for (const DiskNumber disk : world.all_disks()) {
      world.array(disk).on_request = [this, layout = layout()](const Request& request) {
        if (request.writes()) return;
        area_reads += request.first >= layout.area(1) && request.first < layout.bells().first;
        table_reads += request.first == layout.table().first && request.count > kHosts / 4;
      };
    }
  }

  size_t area_reads = 0;
  size_t table_reads = 0;
};

TEST(Racers, FindTheHolderWithoutTheTable) {
  Racers storm({.group_size = 16, .cache_above = 64});
  const Calls calls = storm.race(1, kHosts);
  storm.wait(1s);
  EXPECT_LT(storm.table_reads, kHosts / 4);
  EXPECT_LT(storm.fail_over(kHolder, calls, kLeases), kFailover);
}

TEST(Racers, MakeSureOfTheHolderByTurns) {
  Racers storm(kNoCache);
  for (HostNumber host = 1; host < kHosts; ++host) storm.acquire(host, fmt::format("own-{}", host));
  storm.area_reads = 0;
  storm.race(1, kHosts);
  storm.wait(30ms);
  EXPECT_LT(storm.area_reads, kHosts / 3);
  storm.wait(1s);
  EXPECT_GE(storm.area_reads, kHosts - 1);
}

TEST(Racers, HearOfAReleaseBeforeTheirTurns) {
  Racers storm(kNoCache);
  storm.acquire(kRival, "own");
  for (const std::string& name : storm.names) storm.release(kHolder, name);
  const Calls calls = storm.race(kRival, kRival + 1);
  storm.wait(30ms);
  EXPECT_EQ(std::ranges::count_if(calls, &Story::Call::granted), kLeases);
}

// Each of those acquires changes one host's record, and shows another all that have changed.
TEST(Racers, DoNotReadEachWinnerWheneverItTakesAnotherLease) {
  Racers storm(kNoCache);
  const Calls calls = storm.race(1, kHosts);
  storm.wait(1s);
  storm.fail_over(kHolder, calls, kLeases);
  storm.wait(20s);
  storm.area_reads = 0;
  for (HostNumber turn = 0; turn < 10 * kHosts; ++turn) {
    storm.ask(1 + turn % (kHosts - 1), {.lease = fmt::format("job-{}", turn), .hold = 10ms});
    storm.wait(10ms);
  }
  EXPECT_LT(storm.area_reads, 10 * kHosts * kLeases / 5);
}

TEST(Racers, LeaveTheWinnersUnreadOnBusyDisksAndNameNoDeadHolder) {
  Racers storm(kNoCache);
  const std::optional<HostId> dead = storm.id_of(kHolder);
  const Calls calls = storm.race(1, kHosts, 55s);
  storm.wait(1s);
  storm.fail_over(kHolder, calls, kLeases);
  storm.slow({kA, kB, kC}, {.latency = 30ms}, kForGood);
  storm.area_reads = 0;
  storm.wait(20s);
  EXPECT_LT(storm.area_reads, kHosts * kLeases / 3);
  for (const Story::Call* call : calls) {
    ASSERT_TRUE(call->result);
    if (call->result->holder) ASSERT_NE(call->result->holder->id, dead);
  }
}

}  // namespace
}  // namespace tenure::sim
