#pragma once

// Which file systems keep a lease. One that stays mounted goes on writing, and serves its cache to
// later holders. Nothing says which lease it is under, and a service may have mounted it for any
// holder. So it keeps every lease that is older than it, unless something shows that it is not that
// lease's: the lease names another device, or is on another array, or its holder has another lease
// that names this device.
//
// A lease that says which image it guards needs none of that.
//
// These calls block, and throw as procfs::text_of does.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/ledger.h"
#include "images/location.h"
#include "protocol/types.h"

namespace tenure::own_mounts {

// A grant under which its holder may mount something.
struct Claim {
  ledger::Id ledger = 0;
  std::filesystem::path cgroup;  // The holder's, if it has just one.
  Duration since{};              // By CLOCK_MONOTONIC.
  std::string device;            // The path under /dev that the lease names, if any.
  bool shared = false;
  DiskSet image_disks;
  std::vector<dev_t> of_command;  // The devices that the command of `tenure run` named.
  bool of_pool = false;           // Even an older mount of its device keeps it.
  BlockDevice image;              // If the lease names one, only the file systems on that keep it.
};

// Whether a device is known to be local, or on an array that has none of those disks.
using IsElsewhere = std::function<bool(DiskSet, dev_t)>;

// In any mount namespace, or in none.
FileSystems of_host();
// Adds those that no table and no folder of sysfs lists, and the states that none shows.
FileSystems with_unlisted(const FileSystems& listed);
// Whether one of them, or a device, may keep a lease of that ledger's holder.
bool may_be_needed(ledger::Id ledger);
// Brings the ledgers of holders that are about to hear of a grant up to date. Returns the devices
// that have a medium, and are not in the host's own table of mounts.
std::vector<block_devices::Node> take_stock(const std::set<ledger::Id>& ledgers);

// Those that the host has had. One may live on after a lazy unmount, with nothing to list it.
class History {
 public:
  // Call it after each change to the table of mounts. Returns those that are listed now.
  FileSystems look();
  // With those that have left the list since that time.
  FileSystems since(Duration time);

 private:
  std::mutex mutex_;
  FileSystems last_;                // Of each device.
  std::map<dev_t, Duration> left_;  // When each that is not listed now was first missed.
};

// Judges claims, and reads each ledger once.
class Judge {
 public:
  // `claims` are those of the host's that may take a mount from another.
  Judge(std::vector<Claim> claims, IsElsewhere is_elsewhere)
      : claims_(std::move(claims)), is_elsewhere_(std::move(is_elsewhere)) {}

  // Those of them that keep its lease.
  FileSystems keepers(const Claim& claim, FileSystems mounted);

 private:
  const ledger::Entries& entries_of(ledger::Id ledger);
  bool may_be_under(const Claim& claim, dev_t device, const FileSystem& file_system);
  bool is_unrelated(DiskSet disks, dev_t device);
  bool is_under_another(const Claim& claim, dev_t device, const FileSystem& file_system);

  std::vector<Claim> claims_;
  std::map<std::pair<uint64_t, dev_t>, bool> unrelated_;
  IsElsewhere is_elsewhere_;
  std::map<ledger::Id, ledger::Entries> entries_;
};

}  // namespace tenure::own_mounts
