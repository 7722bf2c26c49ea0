#include "sim/seed/minority.h"

#include <algorithm>

namespace tenure::sim {

Hosts MinorityWatch::running_members() {
  Hosts hosts = world_.members();
  std::erase_if(hosts,
                [&](HostNumber host) { return !world_.boot(host)->daemon().process().running(); });
  return hosts;
}

bool MinorityWatch::assumption_holds() {
  const Hosts hosts = running_members();
  const size_t missing = std::ranges::count_if(world_.all_disks(), [&](DiskNumber disk) {
    return disk == disk_ || std::ranges::none_of(hosts, [&](HostNumber host) {
             return world_.array(disk).serves(host);
           });
  });
  return missing <= world_.setup().minority();
}

bool MinorityWatch::caught_up() {
  decltype(in_touch_since_) still_in_touch;
  bool long_enough = false;
  for (const HostNumber host : running_members()) {
    const auto reaches = [&](DiskNumber disk) { return world_.array(disk).serves_well(host); };
    const size_t reached = std::ranges::count_if(world_.all_disks(), reaches);
    if (!reaches(disk_) || 2 * (reached - 1) <= world_.setup().disks - 1) continue;
    // After a break the host cannot know that the disk has not forgotten again.
    Boot& boot = *world_.boot(host);
    const std::tuple link(host, boot.number(), boot.daemon().connection(disk_).connection());
    const Instant since = in_touch_since_.try_emplace(link, world_.now()).first->second;
    still_in_touch[link] = since;
    long_enough = long_enough || world_.now() - since >= 3 * world_.setup().timers.fence;
  }
  in_touch_since_ = std::move(still_in_touch);
  return long_enough;
}

}  // namespace tenure::sim
