#include "ha/view.h"

#include <algorithm>

namespace tenure::ha {

View View::of(const Status& status) {
  View view{.self = {*status.host_id, status.host_name},
            .drain = from_seconds(status.timers->drain_s)};
  DiskSet gone;  // No lease waits for their arrays.
  for (size_t disk = 0; disk < status.disks.size(); ++disk) {
    const std::string& state = status.disks[disk].state;
    view.self.lacks[disk] = state == "unreachable" || state == "failing" || state == "unshared";
    gone[disk] = status.disks[disk].detail == "it was declared gone";
  }
  view.self.lacks &= ~gone;
  for (const Status::Host& host : status.hosts) {
    // Hosts that died together get their verdicts a moment apart.
    const bool renews = host.state == "live" && host.renewed_ago_s < status.timers->fence_s / 2;
    if (host.id == view.self.id) {
      view.cordoned = host.cordoned;
      view.joined_at = host.joined_at;
    } else if (renews && !host.cordoned) {
      view.others.push_back({host.id, host.name, set_of(host.lacks) & ~gone});
    }
    view.lifetimes.add(host.id, renews, host.joined_at, host.renewed_at);
    if (host.state == "live") ++(renews ? view.renewing : view.silent);
    if (!renews && host.leases > 0 && host.renewed_ago_s < 2 * status.timers->fence_s)
      view.failed.push_back(host.id);
  }
  std::ranges::sort(view.others, {}, &Peer::name);
  std::ranges::sort(view.failed);
  return view;
}

HostId View::find(const std::string& name) const {
  if (name == self.name) return self.id;
  const auto found = std::ranges::lower_bound(others, name, {}, &Peer::name);
  return found != others.end() && found->name == name ? found->id : 0;
}

DiskSet set_of(const std::vector<uint32_t>& disks) {
  DiskSet set;
  for (const uint32_t disk : disks) set.set(disk);
  return set;
}

}  // namespace tenure::ha
