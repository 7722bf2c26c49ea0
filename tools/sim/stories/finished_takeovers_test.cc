// R601. On overloaded arrays, some lookouts hear of a verdict long after the leases have moved.

#include "protocol/layout/notices.h"
#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

TEST(FinishedTakeovers, AreNotAnnouncedAgain) {
  constexpr uint32_t kHosts = 60;
  Storm storm({.hosts = kHosts, .queue = disk::QueuePolicy::kFair}, 1);
  const Story::Call& call = storm.ask(kRival, storm.names.front(), kLongWait);
  // Generations are dates, which this grant ties to the story's clock.
  const Generation began = storm.acquire(kWitness, "clock").generation;
  const Instant start = storm.now();
  storm.slow({kA, kB, kC}, {.iops = 375, .mib_s = 1.8}, kForGood);
  storm.kill_host(kHolder);
  int jobs = 0;
  const auto overload_for = [&](Duration length) {
    for (const Instant end = storm.now() + length; storm.now() < end; ++jobs) {
      storm.ask(1 + jobs % (kHosts - 1), {.lease = fmt::format("job-{}", jobs), .hold = 10ms});
      storm.wait(10ms);
    }
  };
  const auto announced_until = [&] {
    Generation until = 0;
    for (const DiskNumber disk : {kA, kB, kC}) {
      const Buffer marks = storm.contents(disk).read(storm.layout().marks(), 1);
      until = std::max(until, decode_marks(sector_at(*marks, 0)).takeover_until);
    }
    return until;
  };
  overload_for(90s);
  ASSERT_TRUE(call.granted());
  // An announcement lasts 7 s, and other arrays may drain a little later.
  EXPECT_LT(to_seconds(start + Duration(announced_until() - began) - call.returned), 12);
}

}  // namespace
}  // namespace tenure::sim
