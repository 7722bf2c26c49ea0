#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "platform/disks/lun_guard.h"
#include "platform/disks/open_disk.h"
#include "platform/disks/path_breaks.h"
#include "platform/disks/path_keeper.h"
#include "platform/disks/slots.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "protocol/disk.h"

namespace tenure {

// A disk on a file or block device. A connection is one opening of the path. It ends at any error
// that the device itself did not report, since that is all we see of a broken path to it.
class DirectDisk final : public Disk {
 public:
  // A request takes a thread for as long as the kernel has it, even once it is aborted. Reads
  // cannot take them all, and the protocol has far fewer writes in flight, so a renewal never waits
  // here.
  static constexpr IoThreads::Limits kThreads{.threads = 160, .later = 48};

  DirectDisk(EventLoop& loop, std::string path, const DiskOptions& options);

  void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) override;
  void write(SectorNo first, Buffer data, std::function<void(Result<>)> done) override;
  // A write that the kernel has already cannot be stopped, so it ends with the kernel's result.
  void abort() override { let_go("aborted"); }
  bool has_orphaned_writes() const override {
    return options_.token && options_.token->has_orphans();
  }
  bool has_orphaned_writes_here() const override {
    return options_.token && options_.token->has_orphans_here();
  }
  void note_copy(uint32_t copy) override {
    if (options_.token) options_.token->aim(copy, device());
  }

  uint64_t connection() const override { return slots_ ? connections_ : 0; }
  void on_connection_change(std::function<void()> listener) override {
    listener_ = std::move(listener);
  }

  SectorNo size() const override { return slots_ ? slots_->size() : 0; }
  uint64_t device() const override { return slots_ ? slots_->file().medium() : 0; }
  bool is_numbered() const override { return slots_ && !slots_->file().device().empty(); }
  std::string wwid() const override { return slots_ ? slots_->file().wwid() : ""; }
  size_t slot_bytes() const override { return slots_ ? slots_->slot_bytes() : kSectorBytes; }
  Duration reconnection_lag() const override { return keeper_ ? keeper_->lag() : Duration(); }
  Time last_path_break() override { return breaks_.last(); }
  Result<size_t> queue_depth() const override;
  std::string address() const override { return path_; }
  std::string connection_error() const override { return error_; }

 private:
  using Done = std::function<void(Result<>)>;
  struct Request {
    bool write = false;
    Done done;
    IoThreads::Ticket ticket;
    std::string doom;  // Set if its connection has ended, so that it must fail whatever happens.
  };

  Result<> check(SectorNo first, size_t bytes) const;
  void submit(Request request, std::function<IoResult(const Slots&)> transfer);
  void finish(uint64_t number, const IoResult& result);
  void fail_later(Done done, const std::string& reason);
  void let_go(const std::string& reason);

  void open();
  void on_open(Result<std::shared_ptr<const Slots>> opened);
  void close(std::shared_ptr<const Slots> slots);
  bool is_stuck();
  void disconnect(const std::string& reason);

  EventLoop& loop_;
  const std::string path_;
  const DiskOptions options_;
  std::shared_ptr<const Slots> slots_;  // Null while there is no connection.
  std::map<uint64_t, Request> requests_;
  uint64_t last_request_ = 0;
  uint64_t last_request_when_asked_ = 0;  // By the keeper.
  uint64_t break_logged_after_ = 0;       // One line covers all that was in flight.

  PathBreaks breaks_{loop_.io(), options_};

  size_t openings_ = 0;  // Those under way.
  uint64_t connections_ = 0;
  uint64_t opened_after_ = 0;  // The last request of the connection before.
  std::function<void()> listener_;
  std::string error_ = "not opened yet";
  Alarm reopen_;
  IoThreads threads_;
  std::optional<PathKeeper> keeper_;
  std::optional<LunGuard> guard_;
  Lifetime lifetime_;
};

}  // namespace tenure
