#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>

#include "platform/alarm.h"
#include "platform/disks/multipath.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"

namespace tenure {

// Notices when an array gives a disk's LUN number to another LUN, and breaks no connection.
//
// Linux goes on using such a path, and multipathd rechecks only those that have failed. So this
// asks each SCSI path from time to time where it leads, and fails one that has moved.
class LunGuard {
 public:
  static constexpr Duration kAskEvery = 10s;

  // `device` is a folder in sysfs. `moved` runs once such a path has been failed, if it has a map.
  LunGuard(EventLoop& loop, IoThreads& threads, std::filesystem::path device,
           std::function<void()> moved,
           std::shared_ptr<const Multipath> multipath = std::make_shared<Multipath>(),
           Duration every = kAskEvery);

 private:
  struct Findings {
    // Only these are judged. `tenure doctor` names any other, whose WWID we may misread.
    std::set<std::filesystem::path> confirmed;
    bool moved = false;
  };

  void ask();
  static Findings ask_each_path(const Multipath& multipath, const std::filesystem::path& device,
                                Findings findings);

  EventLoop& loop_;
  IoThreads& threads_;
  const std::filesystem::path device_;
  const std::function<void()> moved_;
  const std::shared_ptr<const Multipath> multipath_;
  const Duration every_;
  Findings findings_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace tenure
