#include "cli/followed_disks.h"

#include <asio/ip/host_name.hpp>

#include "config/moved_disks.h"
#include "platform/disks/disk_list.h"
#include "platform/disks/seen_clusters.h"
#include "protocol/io/disk_places.h"

namespace tenure {

std::vector<std::string> follow_disks(const std::vector<std::string>& listed,
                                      const std::optional<std::string>& host_name) {
  EventLoop loop("tenure", LogLevel::kWarning);
  const DiskOptions options{.read_only = true};
  Result<DiskList> list = DiskList::open_moved(
      listed, [&](size_t place) { return open_disk(loop, listed[place], options); });
  if (!list) return listed;
  const auto open = [&](size_t, std::string address, DiskPlaces::Use) -> Task<DiskPlaces::Opened> {
    co_return open_disk(loop, address, options);
  };
  const auto knows = std::bind_front(&SeenClusters::knows, SeenClusters(kPackagedStateDir));
  DiskPlaces places(loop.scheduler(), std::move(*list).release(),
                    {open, host_name.value_or(asio::ip::host_name()), knows});
  const DiskSet present = loop.complete(places.follow(std::nullopt));
  for (const size_t place : places_in(present.any() ? ~present : DiskSet())) places.vacate(place);
  return places.addresses();
}

}  // namespace tenure
