#pragma once

#include <optional>
#include <string>

#include "judge/files/workload.h"

namespace tenure::lab {

// What one part of a run plays: a disk, or a range of hosts.
struct Share {
  std::optional<judge::DiskNumber> disk;
  judge::HostNumber first_host = 0;
  uint32_t hosts = 0;

  bool has(judge::HostNumber host) const { return host >= first_host && host - first_host < hosts; }
  bool overlaps(const Share& other) const;
  // As "disk 2" or "hosts 0-79".
  std::string name() const;
  Result<> check(const judge::Cluster& cluster) const;
};

// Takes "7" or "0-79".
Result<Share> parse_hosts(const std::string& range);

// The events that a share has a part in, cut down to its own disk or hosts. Lines keep their
// numbers, and other hosts are down.
judge::Workload part_of(judge::Workload workload, const Share& share);

}  // namespace tenure::lab
