#pragma once

// What may be using a lock on this host without lvmlockd's knowledge.

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tenure::lvm {

class ActiveVolumes {
 public:
  // Unset if sysfs cannot be read. A clone of a group has its volumes' UUIDs, so if the group's own
  // is known, this leaves out the devices that have neither that nor its name.
  static std::optional<ActiveVolumes> now(const std::string& group, const std::string& group_uuid);

  // As in "/dev/mapper/vg-lv". A thin pool has several.
  std::vector<std::string> devices_of(std::string uuid) const;
  // The folders in sysfs of the devices that any of them is built on.
  std::set<std::filesystem::path> devices_below() const;

 private:
  std::map<std::string, std::vector<std::string>> folders_;  // In sysfs, by UUID with no dashes.
};

// LVM commands that ran at some moment.
class Commands {
 public:
  void add_running();
  // It is true too if /proc could not be read, and still cannot.
  bool may_run();

 private:
  std::map<std::filesystem::path, uint64_t> starts_;  // By their folders in /proc.
  bool are_unknown_ = false;
};

// Whether a command on this host is changing that group's metadata, or activating a volume.
bool is_being_changed(const std::string& group);

// The paths under /dev that commands have open. One keeps each physical volume open from its scan,
// which comes before it asks for a group's locks.
std::vector<std::filesystem::path> devices_of_commands();

// Whether a command here resizes, renames or removes volumes, and none runs that could activate
// one in that group.
bool commands_only_change_volumes(const std::string& group);
bool commands_may_activate(const std::string& group);

// Whether an LVM command that is older than this process may still run, with locks that an earlier
// lvmlockd gave it. A report does not count: it writes nothing, and may wait for a pager.
bool earlier_commands_run();

}  // namespace tenure::lvm
