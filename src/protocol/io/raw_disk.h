#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "protocol/layout/header.h"

namespace tenure {

// Whether RawDisk::read_past_errors could not read it.
bool is_unreadable(SectorView sector);

// A disk that is not yet the cluster's, used one request at a time. No write is retried, and
// every failure is a sentence that names the disk.
class RawDisk {
 public:
  RawDisk(Scheduler& scheduler, Disk& disk, size_t place)
      : scheduler_(scheduler), disk_(disk), place_(place) {}

  // It is called as each write is sent, and what it returns once the disk has answered. That may be
  // long after the write was given up.
  using OnWrite = std::function<std::function<void(bool ok)>()>;
  void on_write(OnWrite listener) { on_write_ = std::move(listener); }

  // An array can give a LUN's number to another LUN: see WriteGate. From now on, each write to a
  // numbered disk follows a read that finds this sector, which the caller has written.
  void recognise_by(Extent mark) { mark_ = std::move(mark); }

  // Requests fail once this connection is gone.
  Task<Result<>> connect();
  std::string address() const { return disk_.address(); }
  SectorNo size() const { return disk_.size(); }
  std::string wwid() const { return disk_.wwid(); }
  Result<> check_size(const Layout& layout) const;

  Task<Result<Buffer>> read(Range range);
  // The same, but a few sectors that keep giving errors come with a bad checksum.
  Task<Result<Buffer>> read_past_errors(Range range);
  Task<Result<Label>> read_label();
  // As much of kSignatures as it has.
  Task<Result<Buffer>> read_signatures();
  // All that a format would overwrite, and any other user's signature.
  Range start(const Layout& layout) const;
  Task<Result<>> write(Extent extent);
  // One after another.
  Task<Result<>> write_all(std::vector<Extent> extents);
  // At once. It fails unless every one succeeds.
  Task<Result<>> write_together(std::vector<Extent> extents);
  // A protective MBR makes Linux's tools believe the GPT header that a used LUN has in its last
  // sector, so this must come before a signpost.
  Task<Result<>> erase_end();
  // Runs a drain check, which overwrites sectors of `scratch`, and outlasts that many `writes`.
  Task<Result<>> drain(Duration least, Range scratch = Layout::scratch(),
                       size_t writes = kLeastQueueBound);

  template <typename... Args>
  tl::unexpected<std::string> fault(fmt::format_string<Args...> format, Args&&... args) const {
    return failure("disk {} ({}) {}", place_, disk_.address(),
                   fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  static constexpr Duration kPatience = 10s;

  Task<Result<>> read_into(Range range, std::span<uint8_t> bytes, size_t& unreadable);
  Task<bool> reads_elsewhere();
  Task<Result<>> check_mark();
  void send_write(const Extent& extent, std::function<void(Result<>)> done);
  template <typename T, typename Send>
  Task<Result<T>> request(Send send, Duration patience = kPatience);

  Scheduler& scheduler_;
  Disk& disk_;
  size_t place_;
  OnWrite on_write_ = [] { return [](bool) {}; };
  Extent mark_;
  uint64_t connection_ = 0;
  bool silent_ = false;  // The last request got no answer, which no bad sector explains.
};

}  // namespace tenure
