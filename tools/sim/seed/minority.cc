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
    const auto does_without = [&](HostNumber host) {
      const tenure::Step step = world_.boot(host)->step();
      return step.out[disk] && !step.blind;
    };
    if (!hosts.empty() && std::ranges::all_of(hosts, does_without)) return false;
    return follows(disk) || std::ranges::none_of(hosts, [&](HostNumber host) {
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
    if (!std::ranges::all_of(disks_, reaches)) continue;
    if (2 * (reached - disks_.size()) <= world_.setup().disks - 1) continue;
    // After a break the host cannot know that the disk has not forgotten again.
    Boot& boot = *world_.boot(host);
    uint64_t connections = 0;
    for (const DiskNumber disk : disks_) connections += boot.daemon().connection(disk).connection();
    const std::tuple link(host, boot.number(), connections);
    const Instant since = in_touch_since_.try_emplace(link, world_.now()).first->second;
    still_in_touch[link] = since;
    long_enough = long_enough || world_.now() - since >= 3 * world_.setup().longest_fence();
  }
  in_touch_since_ = std::move(still_in_touch);
  return long_enough;
}

}  // namespace tenure::sim
