#pragma once

// What has a file or a block device open on this host, as far as /proc and sysfs show it.
//
// They do not show what is in a socket's queue, the files of a ring that has no descriptor, or what
// nfsd serves to others. See write_count.h for those.
//
// These calls block, and throw as procfs::text_of does. They ask a file server only as in
// files_by_path.h.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "images/location.h"

namespace tenure {

struct OpenImage {
  std::string path;
  dev_t device = 0;            // 0 for a file.
  uint64_t inode = 0;          // 0 if only the path is known, or only its last part.
  uint64_t mount = 0;          // Its ID.
  bool may_write = false;      // By QEMU's lock: see wards/open_images.h.
  bool is_writable = false;    // By how it was opened.
  uint64_t born = 0;           // As in Location.
  uint64_t file_system = 0;    // The same.
  bool is_unanswered = false;  // Its server does not say which file it is, so it may be any.

  bool is_at(const Location& image) const;
  // If only its name is known, it goes by the names of their nodes in /dev and /dev/mapper.
  bool is_among(const std::set<dev_t>& devices) const;
};

namespace open_files {

// Unset unless that link in /proc leads to a file or a block device.
std::optional<OpenImage> behind(const std::filesystem::path& link);

// What the process can write: by any thread's descriptor, a shared mapping, or a file that it has
// registered with an io_uring ring. A ring does not show how those were opened, so all count.
std::vector<OpenImage> writable_in(pid_t pid);

// A file that is behind a writable loop device, or a LUN of the kernel's own SCSI target.
struct Served {
  std::string by;  // The device's path, or the LUN's name.
  OpenImage file;
};
std::vector<Served> served_by_kernel();

}  // namespace open_files
}  // namespace tenure
