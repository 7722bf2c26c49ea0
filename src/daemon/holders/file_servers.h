#pragma once

// The writes that the kernel's NFS and SMB clients have open.
//
// A process that waits for a direct write to either can be killed. The write goes on without it,
// and is sent again until the server answers. sync() knows nothing of it.

#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"
#include "daemon/holders/delay.h"

namespace tenure {

class FileServers {
 public:
  // /proc and /sys are looked for under `root`. The calls throw as procfs::text_of does.
  explicit FileServers(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // Blocks until each write that was open at the call has ended, and whatever followed from it.
  // Fails if NFS is in use and its requests cannot be seen.
  Result<> await_writes(const Delay& delay) const;

  // Whether an NFS mount has ever given up on a call that changes data, as it does when the caller
  // of a truncate or fallocate is killed. Its socket may still be sending that call.
  bool nfs_has_given_up() const;
  // Whether any NFS mount has ever been written to through the page cache.
  bool nfs_has_cached_writes() const;
  // It gives up on a killed process's direct write, and keeps no count of that.
  bool uses_cephfs() const;

 private:
  struct Writes {
    std::map<std::string, std::string> open;  // What each is, by a name that it keeps.
    bool backlog = false;                     // There are more, which the kernel does not list.
  };

  bool uses_nfs() const;
  bool uses_smb() const;
  Result<Writes> list() const;
  Result<> list_nfs(Writes& writes) const;
  static void list_nfs_client(const std::filesystem::path& client, Writes& writes);
  void list_smb(Writes& writes) const;
  void list_workers(Writes& writes) const;
  Result<> await_end_of(Writes writes, const Delay& delay) const;

  std::filesystem::path root_;
};

}  // namespace tenure
