#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "platform/disks/open_disk.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"

namespace tenure {

// Whether this host can deliver nothing more of what it has sent so far to the array that has the
// disk at that address. It blocks for up to a second, and is false where nothing can prove it: for
// a file, a local device, or a Unix socket.
//
// - NBD over TCP: every other process's socket to the server has delivered what it had, or is gone.
// - iSCSI, Fibre Channel or NVMe: Linux has torn down each of the disk's paths, which the array's
//   other LUNs share. Programs that are their own initiators have no unsent bytes either.
bool has_dropped_sessions(const std::string& address);
// The part about paths, for a block device's folder in sysfs.
bool has_dropped_every_path(const std::filesystem::path& device);

// Asks that without blocking the loop: see SessionCheck.
class ArraySessions {
 public:
  explicit ArraySessions(EventLoop& loop) : threads_(loop.io()) {}

  void check(const std::string& address, const Route& route, std::function<void(bool)> done);

 private:
  uint64_t checks_ = 0;
  std::map<uint64_t, std::function<void(bool)>> waiting_;
  IoThreads threads_;
};

}  // namespace tenure
