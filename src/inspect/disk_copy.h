#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/scheduler.h"
#include "protocol/layout/header.h"

namespace tenure::inspect {

// The sectors that have been read from one disk, whatever it holds. It never writes.
class DiskCopy {
 public:
  static constexpr Duration kPatience = 3s;

  DiskCopy(Scheduler& scheduler, Disk& disk) : scheduler_(scheduler), disk_(disk) {}

  // Reads the label, if the disk is connected by the deadline.
  Task<> open(Time deadline);
  // Reads as much of it as the disk has and will give.
  Task<> read(Range range);

  Scheduler& scheduler() const { return scheduler_; }
  std::string wwid() const { return disk_.wwid(); }
  std::string address() const { return disk_.address(); }
  // Why the disk was given up on, if it was.
  const std::string& problem() const { return problem_; }
  SectorNo size() const { return size_; }
  size_t slot_bytes() const { return slot_bytes_; }
  Duration latency() const { return latency_; }
  const Label& label() const { return label_; }
  // By its header or, with none, by the checksums of the sectors that follow.
  std::optional<ClusterId> cluster_id() const { return cluster_id_; }

  std::optional<SectorView> sector(SectorNo number) const;
  // An unreadable sector passes for a bad one, and one past the end for a blank one.
  Bytes bytes_of(Range range) const;
  // Those for which the disk gave an error.
  const std::set<SectorNo>& unreadable() const { return unreadable_; }
  // Those that are unreadable, or were read and fail their checksums.
  std::set<SectorNo> bad_sectors() const;

 private:
  Task<bool> connect(Time deadline);
  // Null after an error.
  Task<Buffer> request(Range range);
  Task<> read_around_errors(Range range);
  void keep(SectorNo first, const Buffer& data);
  void identify();
  bool was_written(SectorNo number) const;

  struct Kept {
    Buffer data;
    uint32_t index = 0;
  };

  Scheduler& scheduler_;
  Disk& disk_;
  std::string problem_;
  SectorNo size_ = 0;
  size_t slot_bytes_ = kSectorBytes;
  Duration latency_{};
  Label label_;
  std::optional<ClusterId> cluster_id_;
  std::map<SectorNo, Kept> sectors_;
  std::set<SectorNo> unreadable_;
};

}  // namespace tenure::inspect
