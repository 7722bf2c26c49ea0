#pragma once

#include "sim/stories/lost_stage.h"

namespace tenure::sim {

class SpareWill : public testing::Test {
 protected:
  static constexpr HostId kSpare = 12;

  // Another host opens the gate on every disk.
  void keep_the_holder_from_b() {
    cluster.reboot(kWitness, {.host_id = kSpare + 1});
    ASSERT_TRUE(cluster.joins(kWitness));
    cluster.hide(kHolder, {kB});
  }

  // Returns the sectors of its trial and its receipt. The guest "other" stays lost.
  std::vector<SectorNo> stop_a_lost_guest_without_c() {
    const std::string lease = image_on(kB);
    cluster.reboot(kHolder, {.host_id = kSpare});
    cluster.run_guest(kHolder, lease, "x");
    cluster.run_guest(kHolder, "other", "x");
    cluster.bury(kHolder);
    cluster.wait(1min);
    Storage before = cluster.contents(kA);
    cluster.lose_sight(kRival, kC);
    EXPECT_THAT(cluster.await(cluster.ask(kRival, {.lease = lease, .wait = 1min, .hold = 0s})),
                granted());
    cluster.wait(1s);  // The receipt follows the grant.
    std::vector<SectorNo> written;
    for (SectorNo sector = will.first; sector < will.end(); ++sector) {
      if (*before.read(sector, 1) != *cluster.contents(kA).read(sector, 1))
        written.push_back(sector);
    }
    return written;
  }

  // The holder of "vm" lacks B for so long from its boot. It dies, and then A does.
  void die_with_old_data_on_b(Duration lacked) {
    cluster.reboot(kWitness, {.host_id = kSpare + 1});
    ASSERT_TRUE(cluster.joins(kWitness));
    Storage& disk = cluster.contents(kB);
    for (SectorNo sector = will.first; sector < will.end(); ++sector) {
      if (is_blank(*disk.read(sector, 1))) disk.write(sector, Bytes(kSectorBytes, 0xa5));
    }
    cluster.hide(kHolder, {kB}, lacked);
    cluster.reboot(kHolder, {.host_id = kSpare});
    cluster.run_guest(kHolder, "vm", "x");
    cluster.wait(3min);
    cluster.bury(kHolder);
    cluster.kill_disk(kA);
  }

  LostStage cluster{{.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100}};
  const Range will = cluster.full_layout(kRival).will(kSpare);
};

}  // namespace tenure::sim
