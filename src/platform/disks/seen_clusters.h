#pragma once

#include <filesystem>

#include "protocol/io/cluster_memory.h"

namespace tenure {

// The files behind cluster_memory.h: for each cluster, a copy of the newest header seen, and a note
// of the last renewal.
class SeenClusters {
 public:
  explicit SeenClusters(const std::filesystem::path& state_dir) : folder_(state_dir) {}

  // That revision, or a newer one that is on file. A file that is damaged counts as none.
  Cluster newest(const Cluster& seen) const;
  bool knows(const Cluster& cluster) const { return recall(cluster).disks != 0; }
  // Puts it on file, unless one as new is there.
  Result<> remember(const Cluster& seen) const;

  Generation last_renewal(const Cluster& cluster) const;
  // It is not synced, and a failure is ignored: an older one is true too.
  void note_renewal(const Cluster& cluster, Generation reached) const;

 private:
  std::filesystem::path file_of(const Cluster& cluster) const;
  Cluster recall(const Cluster& cluster) const;

  std::filesystem::path folder_;
};

}  // namespace tenure
