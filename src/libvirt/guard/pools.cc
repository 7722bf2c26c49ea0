#include "libvirt/guard/pools.h"

#include <syslog.h>
#include <unistd.h>

#include <regex>

#include "base/in_quotes.h"
#include "libvirt/libvirtd.h"
#include "libvirt/mounts.h"
#include "libvirt/rewrites.h"
#include "tenure/client.h"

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
  const bool mounts = pool.kind == "fs" && change.starts_with("start");
  const bool has_volumes = pool.kind == "disk" || pool.kind == "logical" || pool.kind == "zfs";
  const bool writes = has_volumes ? change != "start" : pool.kind == "fs" && change == "format";
  if (!mounts && !writes) return {};
  // mount takes a tag, such as LABEL=data, and zpool a name in /dev.
  for (const std::string& device : pool.devices) {
    if (device.starts_with('/')) continue;
    return failure(
        "the pool's source {} is no full path, so nothing shows whether a guest uses it. Name the "
        "device by a path, such as its link in /dev/disk",
        in_quotes(device));
  }
  // libvirt refuses any other number.
  if (mounts) return pool.devices.size() == 1 ? hold_for_mount(pool) : Result<>();
  return change == "add" ? hold_for_new_part(pool.devices)
                         : hold_for_rewrite(working_on(), pool.devices);
}

// libvirtd is starting, and must not wait for a lease.
void adopt_pools() {
  if (daemon(0, 0) != 0) return syslog(LOG_DAEMON | LOG_ERR, "cannot fork, to adopt pools");
  const Libvirtd libvirtd;
  for (const Pool& pool : mounted_pools(libvirtd)) {
    const Protection now = adopt_pool(pool, libvirtd.settings(), default_socket_path());
    if (now.is_sound()) continue;
    syslog(LOG_DAEMON | LOG_ERR, "pool %s lacks its leases: %s", in_quotes(pool.name).c_str(),
           now.detail.c_str());
  }
}

// In a DOS table, the later logical partitions would get other numbers, and so other identities
// than their guests hold.
Result<> hold_for_deletion(const std::string& image, const std::string& xml) {
  const Pool pool = read_pool(xml);
  const bool is_primary = std::regex_search(image, std::regex(R"(\D[1-4]$)"));
  std::vector<std::string> images{image};
  if (pool.kind == "disk" && pool.format != "gpt" && !is_primary)
    images.insert(images.end(), pool.devices.begin(), pool.devices.end());
  return hold_for_rewrite(working_on(), images);
}

}  // namespace tenure::libvirt
