#pragma once

// Where a path leads. The process that names an image finds that out, with its own rights and in
// its own mount namespace. The daemon checks that, and fills it in: see daemon/images/own_view.h.

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace tenure {

// A number passes to another device once the first is removed, as a logical volume's does.
struct BlockDevice {
  uint64_t number = 0;
  uint64_t serial = 0;  // 0 if sysfs does not show the device.

  // The one that has that number now.
  static BlockDevice with_number(uint64_t number);
  bool is_still_there() const { return serial != 0 && *this == with_number(number); }

  auto operator<=>(const BlockDevice&) const = default;
};

struct Mount {
  std::string source;
  std::string folder;
  std::string kind;
  std::string address;  // Of its server.
  bool writable = false;
  std::string options;
};

struct Location {
  enum class Kind : uint8_t { kOther, kDevice, kFile, kAddress };

  Kind kind = Kind::kOther;
  std::string path;    // As it was given, but absolute.
  BlockDevice device;  // Itself, or the one that has a file's cluster file system.
  std::string file;    // With no links. It and the rest are not for a device or an address.
  uint64_t inode = 0;  // 0 if it is missing.
  Mount mount;
  // On NFS or CephFS: what tells the file from any other on any server, whatever its path.
  std::string handle;
  uint64_t born = 0;         // When a file was made, in nanoseconds. 0 if that is not known.
  uint64_t file_system = 0;  // A file's st_dev.
  int32_t error = 0;         // For kOther: the errno, if an image may be there all the same.
  bool nested_lvm = false;   // From the LeaseRequest.
  std::string local_handle;  // The file_handle by which this host's kernel finds a file, if any.
};

uint64_t birth_in(const struct statx& file);

// Where /proc and /sys are looked for: "/", unless $TENURE_LIBVIRT_ROOT is set.
std::filesystem::path system_root();

// Whether that is a network disk's address, and not a path.
bool is_address(std::string_view image);

// It blocks if the path leads through a file server that is down.
Location locate(const std::string& path, const std::filesystem::path& root);

// Sets a file's `mount` and `handle`, by the table of that folder in /proc.
void find_mount(Location& file, const std::filesystem::path& process);

std::vector<Mount> all_mounts(const std::filesystem::path& root);
// `file` must have no links.
Mount mount_of(const std::string& file, const std::filesystem::path& root);
bool is_cluster_file_system(const Mount& mount);

}  // namespace tenure
