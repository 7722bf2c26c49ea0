#pragma once

#include "protocol/io/disks.h"

namespace tenure {

// An array may answer small requests at once while the fleet's large ones queue. These disks have
// lately done so. Another that keeps this host waiting is then no worse than they are, however
// quick they look.
inline DiskSet disks_with_queued_reads(Disks& disks) {
  constexpr Duration kQueued = 50ms;
  constexpr Duration kRemembered = 15s;
  const Time lately = disks.scheduler().now() - kRemembered;
  return disks.where([&](size_t d) {
    const Disks::LargeRead& last = disks.last_large_read(d);
    return last.took > kQueued && last.ended > lately &&
           disks.scheduler().defends("queued-reads-show-no-laggard");
  });
}

}  // namespace tenure
