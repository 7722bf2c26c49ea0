#pragma once

#include <vector>

#include "base/result.h"
#include "base/scheduler.h"
#include "protocol/disk.h"
#include "protocol/layout/header.h"
#include "protocol/timers.h"
#include "protocol/trust/head_start.h"
#include "protocol/types.h"

namespace tenure {

struct FormatOptions {
  Timers timers;
  HostId hosts = 0;      // The most that run at once. Spare IDs are added.
  Generation floor = 0;  // Generations start above this, as well as above the wall clock's floor.
  bool allows_no_wwid = false;
  uint32_t queue_bound = kLeastQueueBound;
  std::optional<uint32_t> will_sectors;  // Unset: the usual number, or as many as fit.
  HostId ids = 0;  // The most in all, as far as they fit. Spare ones lie behind gates.
  Grouping grouping;
  size_t sector_bytes = kSectorBytes;  // The least, with which the disks were opened.
  Duration fence_limit{};              // If it is to be more than the timers can need: see Cluster.
  GiveHeadStart give_head_start = [](ClusterId) {};
};

// How many host IDs a cluster of `hosts` gets. They run from 1.
HostId host_ids_for(HostId hosts);

// For that many hosts, and at least `ids`. It has no wills yet.
Layout layout_of_ids(HostId hosts, HostId ids, Grouping grouping);

// The layout with the usual room for each will, or with `most`, or as much as disks of that size
// have. That may be none.
Layout with_wills(Layout layout, SectorNo size, uint32_t most = 0);

// Adds as many IDs behind gates as such disks hold, up to `most` in all.
Layout with_spare_ids(Layout layout, HostId most, SectorNo size);

Layout layout_for(const FormatOptions& options, SectorNo size = ~SectorNo{0});

// How large each disk should be.
SectorNo sectors_needed(const FormatOptions& options);

// Makes a new cluster on 1, 3 or 5 blank disks. Unless all of them answer, are blank, are large
// enough and are distinct, it fails and leaves them as they were. Of runs that share a disk, at
// most one succeeds.
Task<Result<>> format_disks(Scheduler& scheduler, std::vector<Disk*> disks, FormatOptions options);

}  // namespace tenure
