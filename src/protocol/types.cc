#include "protocol/types.h"

#include <fmt/ranges.h>

namespace tenure {

std::vector<uint32_t> places_in(DiskSet disks) {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < kMaxDisks; ++place) {
    if (disks[place]) places.push_back(place);
  }
  return places;
}

std::string describe_places(DiskSet places) {
  const std::vector<uint32_t> list = places_in(places);
  if (list.back() + 1 == list.size()) return fmt::format("0 to {}", list.back());
  return fmt::format("{} and {}", fmt::join(list.begin(), list.end() - 1, ", "), list.back());
}

Result<> check_disk_count(size_t disks) {
  if (disks % 2 == 1 && disks <= kMaxDisks) return {};
  return failure("list 1, 3 or 5 disks");
}

Result<> check_host_count(HostId hosts) {
  if (hosts >= 1 && hosts <= kMaxHosts) return {};
  return failure("the number of hosts must be from 1 to {}", kMaxHosts);
}

Result<> check_value(std::string_view value) {
  if (value.size() <= kMaxValueBytes) return {};
  return failure("the value is {} bytes long, and the limit is {}", value.size(), kMaxValueBytes);
}

}  // namespace tenure
