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

}  // namespace tenure::sim
