#pragma once

// The simulator runs only today's code. These leave on the disks what a daemon of 0.2.0 would.

#include "protocol/layout/notices.h"
#include "protocol/layout/pulse.h"
#include "sim/stories/stage.h"

namespace tenure::sim {

inline ClusterId cluster_on(Storage& contents) {
  return decode_headers(*contents.read(Layout::kHeaders.first, 2)).cluster.id;
}

// From now on, `edit` changes each of the host's pulses under that ID as it lands.
inline void keep_editing_pulses(Stage& cluster, HostNumber host, HostId id, void (*edit)(Pulse&)) {
  cluster.when(host, Moment::kWriteLanded, [&cluster, host, id, edit](DiskNumber disk) {
    Storage& contents = cluster.contents(disk);
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      const SectorNo sector = cluster.layout().pulse(id, slot);
      Pulse pulse = decode_pulse(sector_at(*contents.read(sector, 1), 0));
      edit(pulse);
      ExtentBuilder out(cluster_on(contents), sector);
      encode_pulse(pulse, out);
      contents.write(sector, *out.finish().data);
    }
    keep_editing_pulses(cluster, host, id, edit);
  });
}

inline void pulse_as_the_last_release(Stage& cluster, HostNumber host, HostId id) {
  keep_editing_pulses(cluster, host, id, [](Pulse& pulse) {
    pulse = {.stamp = pulse.stamp,
             .clock = pulse.clock,
             .interval = pulse.interval,
             .saved = pulse.saved,
             .lags = pulse.lags,
             .vouches = pulse.vouches,
             .disowned = pulse.disowned};
  });
}

// It unites all drains of the newest epoch, knows no flag, and writes that to each disk.
inline void mend_as_the_last_release(Stage& cluster, HostId id) {
  const SectorNo sector = cluster.layout().notice_page(id);
  NoticePage merged;
  for (const DiskNumber disk : {kA, kB, kC}) {
    const NoticePage page = decode_notices(sector_at(*cluster.contents(disk).read(sector, 1), 0));
    for (size_t i = 0; i < page.size(); ++i)
      merged[i].merge({page[i].retired, page[i].drained, page[i].claimed, page[i].highest});
  }
  for (const DiskNumber disk : {kA, kB, kC}) {
    ExtentBuilder out(cluster_on(cluster.contents(disk)), sector);
    encode_notices(merged, out);
    cluster.contents(disk).write(sector, *out.finish().data);
  }
}

}  // namespace tenure::sim
