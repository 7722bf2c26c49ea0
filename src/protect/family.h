#pragma once

// The block devices by which this host reaches the bytes of one LUN or volume.

#include <filesystem>
#include <string>
#include <vector>

#include "images/location.h"

namespace tenure::protect {

struct Member {
  BlockDevice device;
  std::filesystem::path folder;  // In sysfs.
  bool is_part = false;          // A partition, or the map that kpartx has made of one.
  // Its node, and the links to that.
  std::vector<std::string> names;
  // A volume that udev has yet to see, or that its rule has passed over since LVM may write it.
  bool is_being_made = false;

  const std::string& node() const { return names.front(); }
  // A write to one can change the other's bytes.
  bool overlaps(const Member& other) const {
    return !is_part || !other.is_part || device == other.device;
  }
};

// The LUN, its multipath map or the volume comes first. Then come the map's paths, and the parts of
// all those. Empty if the device has gone.
using Family = std::vector<Member>;
Family family_of(dev_t device);

inline bool is_path(const Member& member, const Family& family) {
  return !member.is_part && member.device != family.front().device;
}

// What a lease of the device stands for. It outlasts the device, as when a table of partitions is
// read again. A drive that shows no identity has one only for as long as it is there.
std::string identity_of(const BlockDevice& device);

// The first device of each family on this host.
std::vector<dev_t> all_families();

}  // namespace tenure::protect
