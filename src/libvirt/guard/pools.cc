#include "libvirt/guard/pools.h"

#include <regex>

#include "libvirt/libvirtd.h"
#include "libvirt/rewrites.h"

namespace tenure::libvirt {

Result<> hold_for_pool(std::string_view change, const std::string& xml) {
  if (!Libvirtd().settings().locking) return {};
  const Pool pool = read_pool(xml);
  if (pool.kind.empty()) return failure("the pool's XML cannot be read");
  if (pool.kind == "logical" && change == "delete") {
    return failure(
        "that would remove every volume of the group, and none shows whether it is in use. Start "
        "the pool, delete each with virsh vol-delete, and then run vgremove");
  }
  // A share, as other hosts' guests may rightly have files in a cluster file system.
  if (pool.kind == "fs" && change.starts_with("start")) return hold_for_new_part(pool.devices);
  if (change == "start") return {};
  const bool writes = pool.kind == "disk" || pool.kind == "logical" || pool.kind == "zfs" ||
                      (pool.kind == "fs" && change == "format");
  if (!writes) return {};
  return change == "add" ? hold_for_new_part(pool.devices) : hold_for_rewrite(pool.devices);
}

// In a DOS table, the later logical partitions would get other numbers, and so other identities
// than their guests hold.
Result<> hold_for_deletion(const std::string& image, const std::string& xml) {
  const Pool pool = read_pool(xml);
  const bool is_primary = std::regex_search(image, std::regex(R"(\D[1-4]$)"));
  std::vector<std::string> images{image};
  if (pool.kind == "disk" && pool.format != "gpt" && !is_primary)
    images.insert(images.end(), pool.devices.begin(), pool.devices.end());
  return hold_for_rewrite(images);
}

}  // namespace tenure::libvirt
