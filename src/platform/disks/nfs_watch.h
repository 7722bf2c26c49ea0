#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenure {

struct NfsMount {
  struct Transport {
    std::string protocol;
    std::string port;         // This host's.
    std::string connections;  // How often it has connected.
    size_t most_slots = 0;    // The most requests that it has had at once.
  };

  std::string server;
  std::string version;
  bool read_only = false;
  bool is_parallel = false;  // With pNFS it writes to data servers, on connections of their own.
  std::vector<Transport> transports;
  // For each kind of request that changes a file: how many were resent, timed out and failed.
  std::string failed_writes;
};
// Those in /proc/self/mountstats, by their mount points, which are escaped. A mount comes after
// any that it covers.
std::multimap<std::string, NfsMount> nfs_mounts(const std::filesystem::path& statistics);

// Of the mount that has that ID, and escaped likewise. `process` is a folder such as /proc/self.
std::string mount_point_of(uint64_t mount, const std::filesystem::path& process);

// For each NFS mount point in /proc/self/mountstats, how often each of its transports has
// connected.
std::map<std::string, std::string> nfs_connections(const std::filesystem::path& statistics);

// A hard NFS mount sends a request again on a new connection, and gives no error. So its counts of
// connections are all that shows that the server was away, and may have been restored.
class NfsWatch {
 public:
  // `mount` is the file's mount ID, and `process` is /proc/self.
  static Result<NfsWatch> start(uint64_t mount, const std::filesystem::path& process);

  bool has_reconnected() const { return connections() != connections_; }

 private:
  std::string connections() const { return nfs_connections(statistics_)[mount_point_]; }

  std::filesystem::path statistics_;
  std::string mount_point_;  // Escaped, as /proc has it.
  std::string connections_;
};

// The folders on NFS in which `path` is looked up, through any links. NFS answers a lookup from its
// cache for up to a minute, unless the folder is refreshed first.
std::vector<std::filesystem::path> nfs_folders_of(const std::filesystem::path& path);
// Asks the server whether the folder has changed.
bool refresh_folder(const std::filesystem::path& folder);

}  // namespace tenure
