#include "platform/disks/disk_list.h"

#include <algorithm>

#include "protocol/types.h"

namespace tenure {

Result<DiskList> DiskList::open(EventLoop& loop, const std::vector<std::string>& addresses,
                                const DiskOptions& options) {
  return open(addresses, [&](size_t place) { return open_disk(loop, addresses[place], options); });
}

Result<DiskList> DiskList::open(const std::vector<std::string>& addresses, const Opener& opener) {
  const size_t count = addresses.size() - std::ranges::count(addresses, kNoDisk);
  if (count % 2 == 0) return failure("a cluster has 1, 3 or 5 disks, not {}", count);
  for (const std::string& address : addresses) {
    // The protocol finds the same disk under two spellings, from what is written on it.
    if (address != kNoDisk && std::ranges::count(addresses, address) > 1)
      return failure("{} is listed twice", address);
  }
  return open_moved(addresses, opener);
}

Result<DiskList> DiskList::open_moved(const std::vector<std::string>& addresses,
                                      const Opener& opener) {
  if (addresses.size() > kMaxDisks)
    return failure("a cluster has 1, 3 or 5 disks, not {}", addresses.size());
  DiskList list;
  for (size_t place = 0; place < addresses.size(); ++place) {
    auto disk = opener(place);
    if (!disk) return failure("{}", disk.error());
    list.disks_.push_back(std::move(*disk));
  }
  return list;
}

std::vector<Disk*> DiskList::pointers() const {
  std::vector<Disk*> pointers;
  pointers.reserve(disks_.size());
  for (const auto& disk : disks_) pointers.push_back(disk.get());
  return pointers;
}

}  // namespace tenure
