#pragma once

// The writes that this host has for its block devices.

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "daemon/holders/delay.h"
#include "platform/disks/mounted_devices.h"

namespace tenure::block_devices {

struct Node {
  std::string path;
  dev_t number = 0;
  uint64_t changed_us = 0;  // By the wall clock. Every kind of write through the node sets it.
};

// Its folder in sysfs.
std::filesystem::path folder_of(dev_t device);
// Unset unless that is a block device under /dev. Any other path could block on a file server.
std::optional<dev_t> number_at(const std::string& path);
// The same for a client's path, which may follow no link out of /dev either.
std::optional<dev_t> number_within_dev(const std::string& path);
// Those in /dev. It throws std::system_error if it cannot list them all.
std::vector<Node> nodes();
std::vector<Node> nodes_with_a_medium(const FileSystems& left_out);

// Those of them that have a file system of any kind, in any mount
// namespace or in none. It opens none of them, and throws likewise.
std::vector<dev_t> with_file_systems(const std::vector<Node>& asked);
// Fills in the states that are unseen, of the kinds that can have quotas. It throws likewise.
void ask_about_unseen(FileSystems& mounted);
// Whether it is a read-only loop device on a file, as an installed package or a CD's image is.
bool is_package(dev_t device);

// Writes back their page caches, and returns false if it may not open one. It sends nothing to a
// device that has no dirty pages, so one that is only stalled does not hold it up. Nor does a slow
// one that `is_excused`.
Result<bool> write_back(const std::vector<Node>& nodes,
                        const std::function<bool(dev_t)>& is_excused, const Delay& delay);
// The same for devices that may be read-only by now. It excuses none.
Result<> write_back_flagged(const std::vector<Node>& nodes, const Delay& delay);
// The same for every device and every file system.
Result<> sync_host(const Delay& delay);

// Drops the clean pages of those that it may open. That blocks only on a device that is stalled
// under this host's own writes, and so is no new holder's. Such a one is left after a second.
Result<> drop_pages(const std::vector<Node>& nodes);

// Blocks until the device answers a read. While it has no path, what is queued is not in flight.
Result<> await_path(const Node& node, const Delay& delay);
bool has_writes_in_flight(const Node& node);
// Blocks until the device has none, or has ended as many as it has now: a busy one always has some.
void await_writes_in_flight(const Node& node, const Delay& delay);

}  // namespace tenure::block_devices
