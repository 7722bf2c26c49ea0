#pragma once

// A reload may give a disk a new address. If that leads to a copy on another array, drain checks
// would go there, and say nothing of the images that are left on the old one. A server that has
// only been renamed has this host's last renewal, and shows what is written at its old address.

#include <string>
#include <vector>

#include "daemon/restart/kept_routes.h"
#include "platform/disks/open_disk.h"
#include "protocol/io/disks.h"
#include "protocol/vitals.h"

namespace tenure {

// For the environment of the program that is vetted: where each disk is, and what it has taken.
std::vector<std::string> describe_places(const Vitals& vitals, const Routes& routes);
// In that program, with the routes that it would use.
Task<Result<>> check_moves(EventLoop& loop, Disks& disks, std::vector<Route> routes);

}  // namespace tenure
