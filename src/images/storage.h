#pragma once

// Where an image really lies, whichever path leads to it. It is all read from this host's kernel.

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "images/location.h"
#include "platform/disks/mounted_devices.h"

namespace tenure {

struct Storage {
  // Each name by which this host knows one array or server: its targets and its addresses.
  using Array = std::set<std::string>;

  // No other host reaches it: a file in this host's own filesystem, or what the map calls local.
  // QEMU's own locks guard it, and so does its lease if it shows an identity.
  bool local = false;
  // Whether every write changes its modification time, whichever host makes it.
  bool dated = false;
  // The same on every host and by every path, such as a WWID. Empty if it has nothing of the kind.
  std::string identity;
  // Whether that, or a whole's, comes from [image_names].
  bool is_named = false;
  // Its other names, which a host may know it by though it finds another identity. Its user takes
  // their leases as it takes the identity's.
  std::set<std::string> aliases;
  // The identities of what it is a part of, such as a volume's LUNs, and its names as a network
  // disk.
  std::set<std::string> wholes;
  // One for each part that lies across a network.
  std::vector<Array> arrays;

  void add_alias(const std::string& name) {
    if (name != identity) aliases.insert(name);
  }
};

// As in ImageMap, and the same for drives, by their folders in sysfs.
using ImageNames = std::map<std::string, std::string>;
using NamedDrives = std::map<std::filesystem::path, std::string>;
NamedDrives named_drives(const ImageNames& names, const std::filesystem::path& root);
// The line of the innermost folder that has the path, or is it.
std::optional<ImageNames::value_type> line_for(const std::filesystem::path& path,
                                               const ImageNames& names);
// Unset if the path is not in that folder.
std::optional<std::string> path_within(const std::filesystem::path& path,
                                       const std::string& folder);

// /proc and /sys are looked for under `root`. An address shows only its identity.
Storage storage_of(const std::string& path, const std::filesystem::path& root,
                   const ImageNames& names = {});
// The same, for what a client has found. It follows no path, and takes a URL too.
Storage storage_at(const Location& location, const std::filesystem::path& root,
                   const ImageNames& names);
// Only its arrays. It asks nothing of a file server, which may be down.
std::vector<Storage::Array> arrays_of(const std::string& path, const std::filesystem::path& root);
// `device` is a folder in sysfs, such as /sys/dev/block/254:0.
Storage storage_of_device(const std::filesystem::path& device, const NamedDrives& named = {});

// Those whose source is that block device, a part of it, or what it is a part of.
std::vector<Mount> mounts_on(const std::string& device, const std::filesystem::path& root);
// The folders in sysfs of the other devices of the mounted Btrfs that is on that one.
std::vector<std::filesystem::path> rest_of_btrfs(const std::string& device,
                                                 const std::filesystem::path& root);
// Whether it overlaps a device that a mount writes, and that need not be its source: one of a Btrfs
// or an F2FS on several, ext4's external journal, or XFS's log or real-time device.
bool overlaps_a_second_device(const std::string& device, const std::filesystem::path& root);
// All such devices, by their numbers.
FileSystems second_devices_of_host();
// Whether both are block devices, and one is the other or a part of it.
bool overlap(const std::string& one, const std::string& other, const std::filesystem::path& root);
// Its folder in sysfs. Empty if it is no block device.
std::filesystem::path folder_of_device(const std::string& path, const std::filesystem::path& root);
std::filesystem::path folder_of_number(dev_t number, const std::filesystem::path& root);

// Whether its files go by Location::handle.
bool gives_handles(const Mount& mount);

}  // namespace tenure
