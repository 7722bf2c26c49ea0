#pragma once

// What stories need to look at a host's ring of pulses, and to tamper with it.

#include "protocol/layout/pulse.h"
#include "sim/stories/stage.h"

namespace tenure::sim {

inline SectorNo slot_of(Stage& cluster, HostNumber host, size_t slot = 0) {
  return cluster.layout().pulse(cluster.id_of(host).value(), slot);
}

inline Range record_of(Stage& cluster, HostNumber host) {
  return {cluster.layout().record(cluster.id_of(host).value())};
}

inline Range notice_pages(const Stage& cluster) {
  return cluster.layout().notices(1, cluster.layout().host_ids);
}

inline ClusterId cluster_id(Stage& cluster) {
  const SectorNo marks = cluster.layout().marks();
  return cluster_of(sector_at(*cluster.contents(kC).read(marks, 1), 0), marks);
}

inline Pulse pulse_at(Stage& cluster, DiskNumber disk, SectorNo slot) {
  return decode_pulse(sector_at(*cluster.contents(disk).read(slot, 1), 0));
}

// The sector stays bad, however often the host rewrites it.
inline void keep_bad(Stage& cluster, HostNumber host, DiskNumber disk, SectorNo sector) {
  cluster.contents(disk).write(sector, Bytes(kSectorBytes, 0x55));
  cluster.when(host, Moment::kWriteLanded,
               [=, &cluster](DiskNumber) { keep_bad(cluster, host, disk, sector); });
}

// Returns whether the holder sent a pulse to some disk within `limit`, and then at once.
inline bool sends_a_pulse(Stage& cluster, Duration limit) {
  bool sent = false;
  const auto listen = [&](const std::function<void(const Request&)>& listener) {
    for (const DiskNumber disk : cluster.world.all_disks())
      cluster.world.array(disk).on_request = listener;
  };
  listen([&, pulses = cluster.layout().pulses()](const Request& request) {
    sent |= request.host == kHolder && request.kind == Request::Kind::kWrite &&
            pulses.contains(request.first);
  });
  cluster.world.run_until([&] { return sent; }, limit, 1ms);
  listen(nullptr);
  return sent;
}

// The holder's daemon dies once its next pulse is on B, and so on its way to the slower C.
inline void crash_during_a_pulse(Stage& cluster) {
  const auto ring = [&, id = cluster.id_of(kHolder).value()] {
    std::array<Bytes, Layout::kPulseSlots> slots;
    for (size_t slot = 0; slot < slots.size(); ++slot)
      slots[slot] = *cluster.contents(kB).read(cluster.layout().pulse(id, slot), 1);
    return slots;
  };
  cluster.wait_for_renewal(kHolder);
  cluster.world.run_until([&, before = ring()] { return ring() != before; }, 1min);
  cluster.wait(10ms);
  cluster.kill_daemon(kHolder, 10ms);
  cluster.wait(20ms);
}

}  // namespace tenure::sim
