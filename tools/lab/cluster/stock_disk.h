#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/cluster/bench.h"
#include "lab/image_area.h"
#include "platform/disks/loop_device.h"

namespace tenure::lab {

// A file that nbdkit or qemu-nbd serves, or that backs a loop device. It records the image writes
// that it sees land there.
class StockDisk {
 public:
  StockDisk(Bench& bench, judge::DiskNumber number, std::string file, uint64_t lock_bytes,
            bool sync);
  ~StockDisk();

  // The command that serves the file. A loop device needs none.
  std::vector<std::string> server(uint16_t port) const;
  std::string address(uint16_t port) const;
  std::string image_address(uint16_t port) const;
  void erase();

 private:
  void watch();

  Bench& bench_;
  judge::DiskNumber number_;
  std::string path_;
  bool sync_;
  uint64_t area_at_;
  FileDescriptor file_;
  std::optional<LoopDevice> device_;
  void* area_ = nullptr;
  ImageWatcher watcher_;
  uint64_t seen_ = 0;
  asio::steady_timer timer_{bench_.io};
};

}  // namespace tenure::lab
