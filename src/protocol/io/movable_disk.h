#pragma once

#include <map>

#include "base/scheduler.h"
#include "protocol/disk.h"
#include "protocol/types.h"

namespace tenure {

// One place's disk, at whichever address that has now. To its user, a move looks like a broken
// connection, after which the address leads to another device. A place with no disk never connects.
class MovableDisk final : public Disk {
 public:
  // With an `alias`, it gives that as its address.
  explicit MovableDisk(Scheduler& scheduler, std::string alias = "")
      : scheduler_(scheduler), alias_(std::move(alias)) {}

  // Requests in flight fail at once, even those that the kernel keeps for a dead array. So the old
  // disk must be one that is never used again.
  void move_to(std::unique_ptr<Disk> disk) {
    ++moves_;
    disk_ = std::move(disk);
    if (disk_) disk_->on_connection_change([this] { listener_(); });
    fail_requests();
    listener_();
  }
  bool is_vacant() const { return address() == kNoDisk; }

  void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) override {
    auto answer = await(reads_, std::move(done));
    disk_ ? disk_->read(first, count, std::move(answer)) : tasks_.spawn(fail_soon());
  }
  void write(SectorNo first, Buffer data, std::function<void(Result<>)> done) override {
    auto answer = await(writes_, std::move(done));
    disk_ ? disk_->write(first, std::move(data), std::move(answer)) : tasks_.spawn(fail_soon());
  }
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
  uint64_t connection() const override {
    const uint64_t own = disk_ ? disk_->connection() : 0;
    return own != 0 ? moved() + own : 0;
  }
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
  std::string address() const override {
    if (!alias_.empty()) return alias_;
    return disk_ ? disk_->address() : std::string(kNoDisk);
  }
  std::string connection_error() const override {
    return disk_ ? disk_->connection_error() : "this host has no address for it";
  }

 private:
  template <typename T>
  using Requests = std::map<uint64_t, std::function<void(Result<T>)>>;

  uint64_t moved() const { return moves_ << 48; }
  template <typename T>
  std::function<void(Result<T>)> await(Requests<T>& requests, std::function<void(Result<T>)> done) {
    requests.emplace_hint(requests.end(), ++requests_, std::move(done));
    return [&requests, number = requests_](Result<T> result) {
      requests.extract(number).mapped()(std::move(result));
    };
  }
  // Their callbacks may make new ones.
  void fail_requests() {
    const Requests<Buffer> reads = std::exchange(reads_, {});
    const Requests<void> writes = std::exchange(writes_, {});
    for (const auto& [number, done] : reads) done(failure("the disk has moved"));
    for (const auto& [number, done] : writes) done(failure("the disk has moved"));
  }
  Task<> fail_soon() {
    co_await scheduler_.yield();
    if (!disk_) fail_requests();
  }

  Scheduler& scheduler_;
  const std::string alias_;
  std::function<void()> listener_ = [] {};
  uint64_t moves_ = 0;
  uint64_t requests_ = 0;
  Requests<Buffer> reads_;
  Requests<void> writes_;
  std::unique_ptr<Disk> disk_;
  Tasks tasks_;
};

}  // namespace tenure
