#pragma once

// The disks' routes, kept in the notebook. A daemon that takes over must reach its disks in time,
// whatever has become of the name servers.

#include <string>
#include <vector>

#include "platform/disks/open_disk.h"
#include "protocol/notebook.h"

namespace tenure {

// After a crash, an address keeps the last daemon's route. After a reload, it is looked up again,
// and keeps that route only if the lookup fails or is slow.
Result<std::vector<Route>> find_and_keep_routes(EventLoop& loop,
                                                const std::vector<std::string>& addresses,
                                                Notebook& notebook, bool reloaded);

}  // namespace tenure
