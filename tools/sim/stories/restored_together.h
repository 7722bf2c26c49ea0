#pragma once

// Every disk is restored at once, and the rival connects again before the holder does.

#include "sim/stories/stage.h"

namespace tenure::sim {

class RestoredTogether : public testing::TestWithParam<uint32_t> {
 protected:
  void take_copies() {
    for (const DiskNumber disk : cluster.world.all_disks())
      copies_.push_back(cluster.contents(disk));
  }
  void restore(Duration holder_is_away = 8s, Duration offline = GetParam() == 1 ? 10ms : 6s) {
    const Disks disks = cluster.world.all_disks();
    for (const DiskNumber disk : disks) {
      cluster.begin_doubt(disk);
      cluster.crash_disk(disk, 1ms, offline);
      cluster.contents(disk) = copies_[disk];
    }
    cluster.hide(kHolder, disks, offline + holder_is_away);
    cluster.wait(offline + kReconnect);
  }
  AcquireResult ask(HostNumber host, Ask ask) {
    ask.lease = "vm";
    return cluster.await(cluster.ask(host, std::move(ask)));
  }

  Stage cluster{
      {.hosts = 2, .disks = GetParam(), .timers = *Timers::custom(1s, 44s), .hostility = kHostile}};

 private:
  std::vector<Storage> copies_;
};

}  // namespace tenure::sim
