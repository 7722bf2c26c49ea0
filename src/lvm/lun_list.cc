#include "lvm/lun_list.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <cerrno>
#include <iomanip>
#include <sstream>

namespace tenure::lvm {
namespace {

constexpr size_t kRoom = (1 << 20) - kBlockBytes;

// The body has the image disks, and then a line for each lease. One that has
// departed has no UUID.
std::string with_checksum(const std::string& body, const std::string& group_uuid) {
  const std::string whole = group_uuid + body;
  return fmt::format("Tenure's LUNs, version 1, {:x}\n{}", XXH3_64bits(whole.data(), whole.size()),
                     body);
}

Outcome<std::string> read_text(const std::string& lock_volume) {
  for (size_t count = kBlockBytes;; count = std::min(4 * count, kRoom)) {
    Outcome<std::string> bytes = read_uncached(lock_volume, kBlockBytes, count);
    if (!bytes) return bytes;
    if (const size_t end = bytes->find('\0'); end != std::string::npos || count == kRoom)
      return bytes->substr(0, end);
  }
}

}  // namespace

Outcome<LunList> LunList::read(const std::string& lock_volume, const std::string& group_uuid) {
  return read_text(lock_volume).map([&](const std::string& text) {
    LunList list;
    const std::string body = text.substr(text.find('\n') + 1);
    if (text != with_checksum(body, group_uuid)) return list;
    std::istringstream words(body);
    words >> list.image_disks;
    for (std::string uuid, lease; words >> std::quoted(uuid) >> std::quoted(lease);)
      (uuid.empty() ? list.departed : list.members[uuid]).insert(lease);
    return list;
  });
}

Outcome<> LunList::write(const std::string& lock_volume, const std::string& group_uuid) const {
  std::ostringstream body;
  const auto add = [&](const std::string& uuid, const std::string& lease) {
    body << std::quoted(uuid) << ' ' << std::quoted(lease) << '\n';
  };
  body << image_disks << '\n';
  for (const auto& [uuid, leases] : members) {
    for (const std::string& lease : leases) add(uuid, lease);
  }
  // Half the room is enough for over a thousand LUNs. One that is left out stays shared for longer.
  for (const std::string& lease : departed) {
    if (body.view().size() < kRoom / 2) add("", lease);
  }
  const std::string text = with_checksum(body.str(), group_uuid);
  if (text.size() >= kRoom) return tl::make_unexpected(-EMSGSIZE);
  return write_text(lock_volume, kBlockBytes, text);
}

}  // namespace tenure::lvm
