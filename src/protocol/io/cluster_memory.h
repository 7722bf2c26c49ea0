#pragma once

// What a machine has seen of its cluster. Disks that are restored from a backup look sound, so only
// this can show that they are from before a maintenance.

#include <functional>

#include "protocol/layout/header.h"

namespace tenure {

// Is told of a revision, and returns the newest that it knows of the same cluster.
using ClusterMemory = std::function<Cluster(const Cluster&)>;

// Returns a generation that a majority of that cluster's disks has been seen to reach, or 0.
using LastRenewal = std::function<Generation(const Cluster&)>;
inline Generation never_renewed(const Cluster&) { return 0; }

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
