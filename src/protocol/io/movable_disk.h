#pragma once

#include <map>

#include "protocol/disk.h"

namespace tenure {

// One place's disk, at whichever address that has now. To its user, a move looks like a broken
// connection, after which the address leads to another device. A place with no disk never connects.
class MovableDisk final : public Disk {
 public:
  // Requests in flight fail at once, even those that the kernel keeps for a dead array. So the old
  // disk must be one that is never used again.
  void move_to(std::unique_ptr<Disk> disk);
  bool is_vacant() const { return !disk_; }

  // A vacant place must be sent nothing.
  void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) override;
  void write(SectorNo first, Buffer data, std::function<void(Result<>)> done) override;
  void abort() override {
    if (disk_) disk_->abort();
  }
  bool has_orphaned_writes() const override { return disk_ && disk_->has_orphaned_writes(); }
  bool has_orphaned_writes_here() const override {
    return disk_ && disk_->has_orphaned_writes_here();
  }
  void note_copy(uint32_t copy) override {
    if (disk_) disk_->note_copy(copy);
  }
  uint64_t connection() const override;
  void on_connection_change(std::function<void()> listener) override {
    listener_ = std::move(listener);
  }
  SectorNo size() const override { return disk_ ? disk_->size() : 0; }
  uint64_t device() const override { return (disk_ ? disk_->device() : 0) ^ moved(); }
  bool is_numbered() const override { return disk_ && disk_->is_numbered(); }
  std::string wwid() const override { return disk_ ? disk_->wwid() : ""; }
  size_t slot_bytes() const override { return disk_ ? disk_->slot_bytes() : kSectorBytes; }
  Duration reconnection_lag() const override {
    return disk_ ? disk_->reconnection_lag() : Duration();
  }
  Time last_path_break() override { return disk_ ? disk_->last_path_break() : kLongAgo; }
  Result<size_t> queue_depth() const override { return disk_ ? disk_->queue_depth() : 0; }
  std::string address() const override { return disk_ ? disk_->address() : ""; }
  std::string connection_error() const override {
    return disk_ ? disk_->connection_error() : "this host has no address for it";
  }

 private:
  uint64_t moved() const { return moves_ << 48; }

  std::function<void()> listener_ = [] {};
  uint64_t moves_ = 0;
  uint64_t requests_ = 0;
  std::map<uint64_t, std::function<void(Result<Buffer>)>> reads_;
  std::map<uint64_t, std::function<void(Result<>)>> writes_;
  std::unique_ptr<Disk> disk_;
};

}  // namespace tenure
