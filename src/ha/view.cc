#include "ha/view.h"

#include <algorithm>

#include "ha/line.h"

namespace tenure::ha {

View View::of(const Status& status) {
  View view{.self = {*status.host_id, status.host_name},
            .drain = from_seconds(status.timers->drain_s),
            .fence = from_seconds(status.timers->fence_s)};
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
      if (host.renewed_at > host.joined_at)
        view.uptime = Duration(host.renewed_at - host.joined_at) + from_seconds(host.renewed_ago_s);
      view.said_to_lack = set_of(host.lacks) & ~gone;
    } else if (renews && !host.cordoned) {
      view.others.push_back({host.id, host.name, set_of(host.lacks) & ~gone});
    }
    view.lifetimes.add(host.id, renews, host.joined_at, host.renewed_at);
    if (host.state == "live") ++(renews ? view.renewing : view.silent);
    if (renews || host.renewed_ago_s >= 2 * status.timers->fence_s) continue;
    view.maybe_failed.push_back(host.id);
    if (host.leases > 0) view.failed.push_back(host.id);
  }
  std::ranges::sort(view.others, {}, &Peer::name);
  std::ranges::sort(view.failed);
  std::ranges::sort(view.maybe_failed);
  return view;
}

HostId View::find(const std::string& name) const {
  if (name == self.name) return self.id;
  const auto found = std::ranges::lower_bound(others, name, {}, &Peer::name);
  return found != others.end() && found->name == name ? found->id : 0;
}

std::vector<View::Peer> View::takers() const {
  std::vector<Peer> all = others;
  if (!cordoned)
    all.insert(std::ranges::lower_bound(all, self.name, {}, &Peer::name),
               {self.id, self.name, said_to_lack});
  return all;
}

const std::vector<HostId>& View::to_be_packed() const {
  return others.size() < Line::kCrew ? maybe_failed : failed;
}

DiskSet set_of(const std::vector<uint32_t>& disks) {
  DiskSet set;
  for (const uint32_t disk : disks) set.set(disk);
  return set;
}

}  // namespace tenure::ha
