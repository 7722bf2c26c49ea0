#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "platform/disks/block_paths.h"

namespace tenure {

// Follows a block device's paths, for the requests of one connection.
//
// Multipath queues while it has no path, so no error shows that an array was away, and may have
// been restored or have lost its cache. The connection therefore lasts only while, from each answer
// to the next, some path to each LUN has stood throughout.
//
// A look can cost as much as a write, so requests on many threads share their looks.
class PathWatch {
 public:
  using Clock = std::chrono::steady_clock;
  // A path that is up, and the numbers of the looks from which it has been so, and had no error.
  struct Run {
    std::filesystem::path lun;
    uint64_t up_since = 0;
    uint64_t sound_since = 0;
  };
  struct View {
    uint64_t number = 0;
    Clock::time_point began;
    PathStates states;
    std::map<std::filesystem::path, Run> runs;
  };
  using Look = std::shared_ptr<const View>;

  // It looks by itself every `period` too, since most outages leave no count behind.
  explicit PathWatch(std::filesystem::path device,
                     Clock::duration period = std::chrono::milliseconds(250));

  // For before a request. An older look is as safe, but blames the request for earlier trouble.
  Look recent();
  // For after one: a look that began after this call.
  Look fresh();

  // Whether the connection still stands, after the LUN has answered a request between those looks.
  // If it `refused` that, as for a bad sector, the paths' counts of errors say nothing of the LUN.
  bool confirm(const View& before, const View& after, bool refused);

 private:
  Look look();
  bool has_stood(const View& view, uint64_t Run::* since) const;

  const std::filesystem::path device_;
  std::atomic<uint64_t> begun_ = 0;
  std::mutex mutex_;  // Held throughout a look.
  Look last_;
  bool has_paths_ = false;
  uint64_t confirmed_ = 1;  // The look before the latest request that was answered.
  bool broken_ = false;
  std::condition_variable refusal_;
  std::jthread looker_;
};

}  // namespace tenure
