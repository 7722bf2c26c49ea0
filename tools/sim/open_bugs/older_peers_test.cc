// journal/bugs/R448.md

#include "sim/stories/lost_stage.h"
#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

// From now on, each of its pulses has the level of release 0.4.0.
void age_the_rival(Stage& cluster) {
  cluster.when(kRival, Moment::kWriteLanded, [&cluster](DiskNumber disk) {
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      const SectorNo sector = slot_of(cluster, kRival, slot);
      Pulse pulse = pulse_at(cluster, disk, sector);
      pulse.level = 0;
      ExtentBuilder out(cluster_id(cluster), sector);
      encode_pulse(pulse, out);
      cluster.contents(disk).write(sector, *out.finish().data);
    }
    age_the_rival(cluster);
  });
}

TEST(OlderPeers, LeaveAMigratingGuestListed) {
  LostStage cluster;
  age_the_rival(cluster);
  cluster.run_guest(kHolder, "vm", "xml");
  cluster.wait(1min);
  cluster.world.boot(kHolder)->daemon().process().run(
      [&] { cluster.node(kHolder).lost().keep_listed("vm", true); });
  cluster.wait(1ms);
  cluster.clients(kHolder).offer("vm", [](const auto& offer) { EXPECT_TRUE(offer); });
  cluster.wait(5s);
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.names(kWitness), testing::Contains("vm"));
}

}  // namespace
}  // namespace tenure::sim
