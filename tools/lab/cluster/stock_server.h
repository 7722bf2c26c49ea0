#pragma once

#include "lab/cluster/disk_server.h"

namespace tenure::lab {

// nbdkit, qemu-nbd or a loop device, as the bench's storage says.
std::unique_ptr<DiskServer> stock_server(Bench& bench, const DiskSite& site,
                                         const StandingFaults& faults);

}  // namespace tenure::lab
