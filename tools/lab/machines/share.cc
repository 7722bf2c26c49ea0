#include "lab/machines/share.h"

#include <numeric>
#include <regex>

namespace tenure::lab {
namespace {

using judge::Action;
using judge::Event;

// A disk does not know which hosts are up, so it cuts them all.
bool keep_for_disk(Event& event, judge::DiskNumber disk, uint32_t hosts) {
  if (is_a_command(event.action) || std::erase(event.disks, disk) == 0) return false;
  event.disks = {disk};
  if (std::exchange(event.all_hosts, false)) {
    event.hosts.resize(hosts);
    std::iota(event.hosts.begin(), event.hosts.end(), 0);
  }
  return true;
}

bool keep_for_hosts(Event& event, const Share& share) {
  if (is_a_command(event.action)) return share.has(0);
  if (event.action == Action::kHandover) return share.has(event.to);
  if (!event.disks.empty()) return false;
  std::erase_if(event.hosts, [&](judge::HostNumber host) { return !share.has(host); });
  return event.all_hosts || !event.hosts.empty();
}

}  // namespace

bool Share::overlaps(const Share& other) const {
  if (disk || other.disk) return disk == other.disk;
  return has(other.first_host) || other.has(first_host);
}

std::string Share::name() const {
  if (disk) return fmt::format("disk {}", *disk);
  if (hosts == 1) return fmt::format("host {}", first_host);
  return fmt::format("hosts {}-{}", first_host, first_host + hosts - 1);
}

Result<> Share::check(const judge::Cluster& cluster) const {
  const bool fits = disk ? *disk < cluster.disks && hosts == 0
                         : hosts > 0 && uint64_t{first_host} + hosts <= cluster.hosts;
  if (fits) return {};
  return failure("{}: the workload has {} disks and {} hosts, numbered from 0", name(),
                 cluster.disks, cluster.hosts);
}

Result<Share> parse_hosts(const std::string& range) {
  std::smatch parts;
  if (std::regex_match(range, parts, std::regex(R"((\d{1,6})(?:-(\d{1,6}))?)"))) {
    const uint32_t first = std::stoul(parts[1]);
    const uint32_t last = parts[2].matched ? std::stoul(parts[2]) : first;
    if (first <= last) return Share{.first_host = first, .hosts = last - first + 1};
  }
  return failure(R"(--hosts takes a number or a range such as 0-79, not "{}")", range);
}

judge::Workload part_of(judge::Workload workload, const Share& share) {
  judge::Cluster& cluster = workload.cluster;
  for (judge::HostNumber host = 0; host < cluster.hosts; ++host) {
    if (!share.has(host)) cluster.down.push_back(host);
  }
  for (Event& event : std::exchange(workload.events, {})) {
    const bool kept = share.disk ? keep_for_disk(event, *share.disk, cluster.hosts)
                                 : keep_for_hosts(event, share);
    if (kept) workload.events.push_back(std::move(event));
  }
  return workload;
}

}  // namespace tenure::lab
