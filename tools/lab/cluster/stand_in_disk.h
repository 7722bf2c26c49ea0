#pragma once

#include "lab/cluster/disk_server.h"

namespace tenure::lab {

// A tenure-disk. `options` go on its command line at every start.
std::unique_ptr<DiskServer> stand_in_disk(Bench& bench, const DiskSite& site,
                                          const StandingFaults& faults,
                                          std::vector<std::string> options);

}  // namespace tenure::lab
