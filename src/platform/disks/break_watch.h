#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"

namespace tenure {

// Notices when any of this host's connections to shared storage breaks.
//
// Multipath, NFS and SMB then send its writes again and acknowledge them, while their first copies
// may still land. Nothing says which connection an image uses, so every one of them counts.
class BreakWatch {
 public:
  // A Fibre Channel port keeps no count of its outages, so a longer gap between looks may hide one.
  static constexpr Duration kLongestGap = 2s;

  BreakWatch(std::filesystem::path sysfs, std::filesystem::path procfs, Duration period = 500ms);

  // Looks first. It never waits for an array.
  Time last_break();

 private:
  // How each connection stands, in words that change whenever it breaks or gives up its requests.
  using Connections = std::map<std::filesystem::path, std::string>;

  Connections read_connections() const;
  void look();

  const std::filesystem::path sysfs_;
  const std::filesystem::path procfs_;
  std::mutex mutex_;
  Connections connections_ = read_connections();
  Time looked_;
  Time last_break_;
  std::jthread looker_;
};

}  // namespace tenure
