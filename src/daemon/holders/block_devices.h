#pragma once

// The writes that this host has for its block devices.

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "daemon/holders/delay.h"

namespace tenure::block_devices {

// The name of a write-back's process, and of the thread that waits for it. That thread's sleep
// looks uninterruptible, but an exec or an exit ends it.
inline constexpr const char* kWaitingThread = "write-back";

struct Node {
  std::string path;
  dev_t number = 0;
  uint64_t changed_us = 0;  // By the wall clock. Every kind of write through the node sets it.
};

// Those in /dev. It throws std::system_error if it cannot list them all.
std::vector<Node> nodes();

// Writes back their page caches and drops them, since the next holder's writes would make them
// stale. It returns false if it may not open one. It sends nothing to a device that has no dirty
// pages, so one that is only stalled does not hold it up.
Result<bool> write_back(const std::vector<Node>& nodes, const Delay& delay);
// The same for every device and every file system.
Result<> sync_host(const Delay& delay);

// Blocks until the device answers a read. While it has no path, what is queued is not in flight.
Result<> await_path(const Node& node, const Delay& delay);
bool has_writes_in_flight(const Node& node);
// Blocks until the device has none, or has ended as many as it has now: a busy one always has some.
void await_writes_in_flight(const Node& node, const Delay& delay);

}  // namespace tenure::block_devices
