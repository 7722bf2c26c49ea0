#include "protocol/types.h"

#include <utf8cpp/utf8/core.h>

namespace tenure {
namespace {

Result<> check_name(std::string_view kind, std::string_view name, size_t most) {
  if (name.empty()) return failure("the {} name is empty", kind);
  if (name.size() > most) {
    return failure("the {} name is {} bytes long, and the limit is {}", kind, name.size(), most);
  }
  if (name.find('\0') != std::string_view::npos) return failure("the {} name holds a NUL", kind);
  if (!utf8::is_valid(name.begin(), name.end())) return failure("the {} name is not UTF-8", kind);
  return {};
}

}  // namespace

std::vector<uint32_t> places_in(DiskSet disks) {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; place < kMaxDisks; ++place) {
    if (disks[place]) places.push_back(place);
  }
  return places;
}

Result<> check_disk_count(size_t disks) {
  if (disks % 2 == 1 && disks <= kMaxDisks) return {};
  return failure("list 1, 3 or 5 disks");
}

Result<> check_host_count(HostId hosts) {
  if (hosts >= 1 && hosts <= kMaxHosts) return {};
  return failure("the number of hosts must be from 1 to {}", kMaxHosts);
}

Result<> check_lease_name(std::string_view name) {
  return check_name("lease", name, kMaxLeaseNameBytes);
}

Result<> check_host_name(std::string_view name) {
  return check_name("host", name, kMaxHostNameBytes);
}

Result<> check_value(std::string_view value) {
  if (value.size() <= kMaxValueBytes) return {};
  return failure("the value is {} bytes long, and the limit is {}", value.size(), kMaxValueBytes);
}

}  // namespace tenure
