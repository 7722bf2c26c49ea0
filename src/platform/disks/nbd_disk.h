#pragma once

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "platform/disks/disk_options.h"
#include "platform/disks/nbd_link.h"
#include "platform/disks/path_breaks.h"
#include "platform/event_loop.h"
#include "protocol/disk.h"

namespace tenure {

// A disk on two NBD connections. The anchor carries no requests and is never aborted, so while it
// stands, the server is the process that we first met. The carrier takes the requests, and abort()
// replaces it. A replacement is trusted once the anchor answers a probe sent after it connected.
class NbdDisk final : public Disk {
 public:
  // `uris` lead to one server, with no name to resolve.
  NbdDisk(EventLoop& loop, std::string address, std::vector<std::string> uris,
          const DiskOptions& options);

  void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) override;
  void write(SectorNo first, Buffer data, std::function<void(Result<>)> done) override;
  void abort() override;
  // The last daemon may have reached this disk as a block device.
  bool has_orphaned_writes() const override { return token_ && token_->has_orphans(); }
  bool has_orphaned_writes_here() const override { return token_ && token_->has_orphans_here(); }
  void note_copy(uint32_t copy) override {
    if (token_) token_->aim(copy, device());
  }

  Result<size_t> queue_depth() const override { return queues_ ? queues_->depth() : 0; }

  Time last_path_break() override { return breaks_.last(); }

  uint64_t connection() const override { return connection_; }
  void on_connection_change(std::function<void()> listener) override {
    listener_ = std::move(listener);
  }

  SectorNo size() const override { return size_; }
  size_t slot_bytes() const override { return slot_bytes_; }
  std::string address() const override { return address_; }
  std::string connection_error() const override { return error_; }

 private:
  void submit(NbdRequest request, size_t bytes);
  NbdRequest in_slots(NbdRequest request);
  void fail_later(std::list<NbdRequest> requests, const std::string& reason);

  void on_alarm();
  std::unique_ptr<NbdLink> dial(NbdLink::Events events);
  void retry_soon();
  void open_anchor();
  void on_anchor_ready();
  void check_wide_slots(size_t offset, size_t bytes);
  void announce_connection();
  void disconnect(const std::string& reason);

  void open_carrier();
  void drop_carrier();
  void begin_proof();
  void probe_carrier();
  void probe_anchor();
  void probe(NbdLink& link, std::function<void(bool ok)> answered);
  void trust_carrier();

  EventLoop& loop_;
  std::string address_;
  std::vector<std::string> uris_;  // The one in use comes first.
  const bool read_only_;
  const bool must_be_writable_;
  const std::shared_ptr<const WriteToken> token_;
  const std::shared_ptr<const QueueWatch> queues_;
  PathBreaks breaks_;  // Images may be on a SAN or a file server all the same.
  std::unique_ptr<NbdLink> anchor_;
  std::unique_ptr<NbdLink> carrier_;
  std::list<NbdRequest> waiting_;  // For a trusted carrier.

  uint64_t connection_ = 0;
  uint64_t last_connection_ = 0;
  std::function<void()> listener_;
  SectorNo size_ = 0;
  size_t slot_bytes_ = kSectorBytes;  // Wide if the server takes no requests of 512 bytes.
  std::string error_ = "not connected yet";

  uint64_t carrier_number_ = 0;
  bool trusted_ = false;
  bool has_carried_ = false;  // Some carrier has been trusted beside this anchor.
  bool anchor_refused_ = false;
  uint64_t anchor_probes_ = 0;
  unsigned overtakings_ = 0;  // Of the anchor's probes, by this carrier's, one after another.
  unsigned failures_ = 0;     // Since a carrier was last trusted.
  Alarm alarm_;               // For the next step towards a trusted carrier.
  Lifetime lifetime_;
};

}  // namespace tenure
