#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "platform/disks/disk_options.h"
#include "platform/event_loop.h"
#include "protocol/disk.h"

namespace tenure {

// Where an address leads, with no name left to look up: a path, or one NBD URI for each
// of a server's IP addresses.
using Route = std::vector<std::string>;
// It may wait for a name server.
Result<Route> find_route(const std::string& address);
bool is_nbd(const Route& route);

// `address` is nbd://HOST[:PORT][/EXPORT], nbd+unix:///[EXPORT]?socket=PATH, or the path of a file
// or block device.
//
// It fails only on a malformed address, a relative path that leads nowhere, or an unknown host
// name, which it resolves once, here. The disk connects in the background. Destroying it drops its
// callbacks unrun.
Result<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& address,
                                        const DiskOptions& options = {});
Result<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& address, Route route,
                                        const DiskOptions& options);

}  // namespace tenure
