#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <map>
#include <memory>
#include <optional>

#include "platform/disks/break_watch.h"
#include "platform/disks/disk_options.h"
#include "platform/lifetime.h"

namespace tenure {

// Answers Disk::last_path_break, for any kind of disk.
class PathBreaks {
 public:
  PathBreaks(asio::io_context& io, const DiskOptions& options) : io_(io) {
    if (options.tend_paths) watch_ = watch_of(options.sysfs);
  }

  // A holder may release the moment that its resent write is acknowledged, so only a new look will
  // do. One serves a whole batch of releases.
  Time last() {
    if (watch_ && !last_) {
      last_ = watch_->last_break();
      asio::post(io_, lifetime_.guard([this] { last_.reset(); }));
    }
    return last_.value_or(kLongAgo);
  }

 private:
  // Every connection counts for every disk, so one thread serves them all.
  static std::shared_ptr<BreakWatch> watch_of(const std::filesystem::path& sysfs) {
    thread_local std::map<std::filesystem::path, std::weak_ptr<BreakWatch>> watches;
    std::shared_ptr<BreakWatch> watch = watches[sysfs].lock();
    if (!watch) watches[sysfs] = watch = std::make_shared<BreakWatch>(sysfs, "/proc");
    return watch;
  }

  asio::io_context& io_;
  std::shared_ptr<BreakWatch> watch_;
  std::optional<Time> last_;  // As seen in this turn of the loop.
  Lifetime lifetime_;
};

}  // namespace tenure
