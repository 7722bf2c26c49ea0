#include "platform/disks/open_disk.h"

#include "platform/disks/direct_disk.h"
#include "platform/disks/nbd_address.h"
#include "platform/disks/nbd_disk.h"
#include "protocol/io/movable_disk.h"

namespace tenure {

bool is_nbd(const Route& route) {
  return route.front().starts_with("nbd://") || route.front().starts_with("nbd+unix://");
}

Result<Route> find_route(const std::string& address) {
  // A device may appear later, but any other word that names nothing is a mistyped address.
  if (address.starts_with('/') || address == kNoDisk || access(address.c_str(), F_OK) == 0)
    return Route{address};
  asio::io_context io;
  return resolve_nbd_uri(io, address);
}

Result<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& address,
                                        const DiskOptions& options) {
  return find_route(address).and_then(
      [&](Route route) { return open_disk(loop, address, std::move(route), options); });
}

Result<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& address, Route route,
                                        const DiskOptions& options) {
  if (address == kNoDisk) return std::make_unique<MovableDisk>(loop.scheduler());
  if (!is_nbd(route)) return std::make_unique<DirectDisk>(loop, route.front(), options);
  if (options.least_sector_bytes > kSectorBytes) {
    return failure("{} is an NBD disk, whose sector size is its server's to choose", address);
  }
  return std::make_unique<NbdDisk>(loop, address, std::move(route), options);
}

}  // namespace tenure
