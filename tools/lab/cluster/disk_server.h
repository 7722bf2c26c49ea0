#pragma once

#include <asio/ip/tcp.hpp>
#include <string>
#include <vector>

#include "disk/control/command.h"
#include "judge/files/workload.h"
#include "lab/cluster/bench.h"
#include "lab/cluster/done.h"

namespace tenure::lab {

// Where a disk serves, and keeps its files.
struct DiskSite {
  judge::DiskNumber number = 0;
  asio::ip::tcp::endpoint endpoint;
  bool sync = false;  // Whether it flushes them.
  // The lab's writers stand for guests on block devices, whose clean releases need no drain.
  // Through the lock disk's port, which they use while this is 0, each release has one.
  uint16_t image_port = 0;

  std::string file(std::string_view extension) const {
    return fmt::format("disk{}.{}", number, extension);
  }
};

// With their IDs, oldest first.
using StandingFaults = std::vector<std::pair<std::string, disk::Command>>;

// What plays a disk. It reads its Array's site and faults as they change.
class DiskServer {
 public:
  virtual ~DiskServer() = default;

  virtual std::string address(std::string_view export_name) const = 0;
  virtual std::string image_address(judge::HostNumber host) const = 0;
  // Empty if it has none.
  virtual std::string control_socket() const = 0;
  // The signal that ends it at the end of a run.
  virtual int stop_signal() const = 0;

  // Returns its process, if it has one.
  virtual std::shared_ptr<Process> start(uint64_t bytes, judge::DiskState contents, Done serving,
                                         Launcher::OnExit on_exit) = 0;
  // Only while it serves. `done` runs once the command is in force, or the server has died.
  virtual Result<> obey(const disk::Command& command, Done done) = 0;
};

}  // namespace tenure::lab
