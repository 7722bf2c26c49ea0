#pragma once

// What a machine has seen of its cluster. Disks that are restored from a backup look sound, so only
// this can show that they are from before a maintenance.

#include <functional>

#include "protocol/layout/header.h"

namespace tenure {

// Is told of a revision, and returns the newest that it knows of the same cluster.
using ClusterMemory = std::function<Cluster(const Cluster&)>;

// A host's newest that a majority has acknowledged.
struct LastPulse {
  HostId id = 0;
  Stamp stamp;
};

// The revisions' numbers do not tell, as they repeat after a restore.
inline bool is_newer(const Cluster& one, const Cluster& other) {
  return std::pair(one.disks, one.floor) > std::pair(other.disks, other.floor);
}

inline Result<> check_all_listed(const Cluster& newest, size_t listed) {
  if (newest.disks <= listed) return {};
  return failure("this machine has seen the cluster with {} disks, but {} are listed", newest.disks,
                 listed);
}

}  // namespace tenure
