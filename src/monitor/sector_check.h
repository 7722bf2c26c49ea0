#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/scheduler.h"
#include "protocol/node.h"

namespace tenure::monitor {

// Looks for bad sectors before the areas of one disk. Some, such as a door's, stay for good and
// do no harm until another disk fails, so nothing else would show them. It also mends the signpost.
class SectorCheck {
 public:
  SectorCheck(Scheduler& scheduler, Node& node, Disk& disk, size_t place)
      : scheduler_(scheduler), node_(node), disk_(disk), place_(place) {}

  // Starts a check, unless one is under way or ended within `rest`.
  void start(const Cluster& cluster, Duration rest);
  // Returns when none is under way, or once it has taken that long.
  Task<bool> await_end_within(Duration patience);
  bool is_under_way() const { return ended_ == kNever; }

  // For a disk whose label is blank, which most file systems leave so.
  Task<bool> finds_other_data();

  // As the last whole check found them.
  const std::set<SectorNo>& bad() const { return bad_; }
  const std::optional<std::string>& stray_write() const { return stray_write_; }
  // The disk is no longer the one that was checked.
  void forget() {
    bad_.clear();
    stray_write_.reset();
  }

 private:
  Task<> run(Cluster cluster);
  Task<std::optional<std::set<SectorNo>>> find_bad(const Cluster& cluster);
  Task<bool> tend_signpost(const Cluster& cluster);
  Task<bool> write(Extent extent);
  Task<Result<Buffer>> read(Range range);

  Scheduler& scheduler_;
  Node& node_;
  Disk& disk_;
  const size_t place_;
  std::set<SectorNo> bad_;
  std::optional<std::string> stray_write_;
  Time started_ = kLongAgo;
  Time ended_ = kLongAgo;  // kNever while one is under way.
  Signal changed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure::monitor
