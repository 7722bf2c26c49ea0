#include "platform/disks/nbd_disk.h"

#include <algorithm>
#include <asio/post.hpp>

#include "platform/disks/request_limits.h"
#include "platform/disks/slot_format.h"

namespace tenure {
namespace {

constexpr Duration kLeastBackOff = 16ms;
constexpr Duration kMostBackOff = 500ms;
constexpr Duration kLongestHandshake = 4s;
// An array may have only two requests a second for this host, so unanswered probes thin out.
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kLongestProbeInterval = 2s;
// libnbd remembers an unanswered read until its connection closes.
constexpr size_t kMostCarrierProbes = 8;
constexpr size_t kMostAnchorProbes = 256;
// A firewall may have forgotten the anchor, which is idle for months. Giving it up is always safe.
constexpr unsigned kMostOvertakings = 4;
constexpr const char* kAnchorLost = "the server answers new connections, but not the old one";

// Short, to recover soon after a cut, but sometimes long, so that a slow server is reached too.
Duration handshake_patience(unsigned failures) {
  return failures % 8 == 7 ? kLongestHandshake : 1s;
}

}  // namespace

NbdDisk::NbdDisk(EventLoop& loop, std::string address, std::vector<std::string> uris,
                 const DiskOptions& options)
    : loop_(loop),
      address_(std::move(address)),
      uris_(std::move(uris)),
      read_only_(options.read_only),
      must_be_writable_(!options.read_only || options.check_writable),
      token_(options.token),
      queues_(options.queues),
      breaks_(loop.io(), options),
      alarm_(loop.io(), [this] { on_alarm(); }) {
  open_anchor();
}

void NbdDisk::read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) {
  submit({.first = first, .read_sectors = count, .done = std::move(done)}, count * kSectorBytes);
}

void NbdDisk::write(SectorNo first, Buffer data, std::function<void(Result<>)> done) {
  const size_t bytes = data ? data->size() : 0;
  auto written = [done = std::move(done)](Result<Buffer> result) {
    done(result.map([](const Buffer&) {}));
  };
  submit({.first = first, .data = std::move(data), .done = std::move(written)}, bytes);
}

void NbdDisk::abort() {
  fail_later(std::exchange(waiting_, {}), "aborted");
  if (!trusted_) return;  // This carrier has carried no request, so it can stay.
  fail_later(carrier_->close(), "aborted");
  drop_carrier();
  open_carrier();
}

void NbdDisk::submit(NbdRequest request, size_t bytes) {
  if (connection_ == 0) return fail_later({std::move(request)}, error_);
  if (read_only_ && request.data)
    return fail_later({std::move(request)}, "it is open only to read");
  if (const Result<> allowed = check_request(request.first, bytes, size_); !allowed) {
    return fail_later({std::move(request)}, allowed.error());
  }
  if (bytes / kSectorBytes * slot_bytes_ > kMostRequestBytes) {
    return fail_later({std::move(request)}, "a request must fit in 32 MiB of the server's blocks");
  }
  if (trusted_) return carrier_->send(in_slots(std::move(request)));
  waiting_.push_back(std::move(request));
}

// Turns a request for the protocol's sectors into one for the server's 512-byte units.
NbdRequest NbdDisk::in_slots(NbdRequest request) {
  const size_t scale = slot_bytes_ / kSectorBytes;
  if (scale == 1) return request;
  request.first *= scale;
  if (request.data) {
    const auto slots = loop_.buffers().take(request.data->size() * scale);
    pack_slots(*request.data, *slots);
    request.data = slots;
    return request;
  }
  request.read_sectors *= scale;
  request.done = [this, scale, done = std::move(request.done)](const Result<Buffer>& read) {
    done(read.map([&](const Buffer& slots) {
      const auto sectors = loop_.buffers().take(slots->size() / scale);
      unpack_slots(*slots, *sectors);
      return Buffer(sectors);
    }));
  };
  return request;
}

void NbdDisk::fail_later(std::list<NbdRequest> requests, const std::string& reason) {
  for (NbdRequest& request : requests) {
    asio::post(loop_.io(), lifetime_.guard([done = std::move(request.done), reason] {
      done(tl::make_unexpected(reason));
    }));
  }
}

void NbdDisk::on_alarm() {
  if (!anchor_) return open_anchor();
  if (connection_ == 0) return disconnect("the server does not answer");
  if (!carrier_) return open_carrier();
  if (std::exchange(anchor_refused_, false)) return begin_proof();
  if (carrier_->ready() && carrier_->unanswered() < kMostCarrierProbes) return probe_carrier();
  drop_carrier();
  retry_soon();
}

std::unique_ptr<NbdLink> NbdDisk::dial(NbdLink::Events events) {
  alarm_.set(loop_.now() + handshake_patience(failures_));
  return std::make_unique<NbdLink>(loop_.io(), loop_.buffers(), uris_.front(), std::move(events),
                                   !must_be_writable_);
}

void NbdDisk::retry_soon() {
  const Duration most = std::min(kMostBackOff, kLeastBackOff * (1 << std::min(failures_++, 5U)));
  alarm_.set(loop_.now() + loop_.scheduler().random_up_to(most));
}

void NbdDisk::open_anchor() {
  anchor_ = dial({.ready = [this] { on_anchor_ready(); },
                  .broken = [this](const std::string& reason) { disconnect(reason); }});
}

void NbdDisk::on_anchor_ready() {
  slot_bytes_ = least_slot_bytes(anchor_->block_bytes());
  size_ = anchor_->size() * kSectorBytes / slot_bytes_;
  slot_bytes_ == kSectorBytes ? announce_connection() : check_wide_slots(0, kDiskStartBytes);
}

// Without this, a disk that was formatted through a server with smaller blocks would look foreign.
void NbdDisk::check_wide_slots(size_t offset, size_t bytes) {
  alarm_.set(loop_.now() + kLongestHandshake);
  auto done = [this, offset](const Result<Buffer>& read) {
    if (!read) return disconnect(read.error());
    // Blank headers do not excuse a start that is not.
    const size_t slot_bytes = slot_bytes_of(**read, offset == 0 ? slot_bytes_ : kSectorBytes);
    const Result<> fit = check_slots(slot_bytes, anchor_->block_bytes());
    if (!fit && offset == 0 && size_ >= Layout::kHeaders.end())
      return check_wide_slots(kWideHeadersAt, kWideHeadersBytes);
    fit ? announce_connection() : disconnect(fit.error());
  };
  anchor_->send({.first = offset / kSectorBytes,
                 .read_sectors = static_cast<uint32_t>(bytes / kSectorBytes),
                 .done = std::move(done)});
}

void NbdDisk::announce_connection() {
  connection_ = ++last_connection_;
  error_.clear();
  has_carried_ = false;
  open_carrier();
  if (listener_) listener_();
}

void NbdDisk::disconnect(const std::string& reason) {
  error_ = reason;
  anchor_.reset();
  if (carrier_) fail_later(carrier_->close(), reason);
  drop_carrier();
  fail_later(std::exchange(waiting_, {}), reason);
  retry_soon();
  if (std::exchange(connection_, 0) == 0) {
    std::ranges::rotate(uris_, uris_.begin() + 1);
  } else if (listener_) {
    listener_();
  }
}

void NbdDisk::open_carrier() {
  const auto broken = [this](const std::string& reason) {
    if (trusted_) return disconnect(reason);
    // A cut can refuse new connections too. If the server has gone, the anchor will show it.
    drop_carrier();
    retry_soon();
  };
  const auto ready = [this] {
    // A reader has no write that a new server could have lost.
    if (read_only_) return trust_carrier();
    // Nothing has been read yet that another server could contradict.
    if (!has_carried_ && carrier_->size() == anchor_->size() &&
        carrier_->block_bytes() == anchor_->block_bytes())
      return trust_carrier();
    begin_proof();
  };
  const auto stuck = [this] {
    if (trusted_) return abort();
    drop_carrier();
    open_carrier();
  };
  carrier_ = dial({.ready = ready, .broken = broken, .stuck = stuck});
}

void NbdDisk::drop_carrier() {
  carrier_.reset();
  ++carrier_number_;
  overtakings_ = 0;
  trusted_ = anchor_refused_ = false;
}

// After a handshake or an error reply, either of which shows that the path answers.
void NbdDisk::begin_proof() {
  alarm_.set(loop_.now() + kProbeInterval);
  probe_anchor();
}

// The anchor is probed only over a path that has just answered. A probe sent into a cut would be
// lost for good, or TCP would retry it ever more slowly and at last break the connection.
void NbdDisk::probe_carrier() {
  const auto unanswered = static_cast<int64_t>(carrier_->unanswered());
  alarm_.set(loop_.now() + std::min(kProbeInterval * (1 + 2 * unanswered), kLongestProbeInterval));
  probe(*carrier_, [this, before = anchor_probes_](bool ok) {
    if (!ok || anchor_probes_ != before) return;
    ++overtakings_ < kMostOvertakings ? probe_anchor() : disconnect(kAnchorLost);
  });
}

void NbdDisk::probe_anchor() {
  ++anchor_probes_;
  if (anchor_->unanswered() >= kMostAnchorProbes) return disconnect(kAnchorLost);
  probe(*anchor_, [this](bool ok) {
    anchor_refused_ = !ok;
    if (ok) trust_carrier();
  });
}

// Any sector will do, and always reading the same one would let a bad sector shut us out.
void NbdDisk::probe(NbdLink& link, std::function<void(bool ok)> answered) {
  auto done = [this, carrier = carrier_number_,
               answered = std::move(answered)](Result<Buffer> read) {
    if (carrier == carrier_number_ && !trusted_) answered(read.has_value());
  };
  link.send(
      in_slots({.first = loop_.random() % size_, .read_sectors = 1, .done = std::move(done)}));
}

void NbdDisk::trust_carrier() {
  trusted_ = has_carried_ = true;
  failures_ = 0;
  alarm_.set(kNever);
  for (NbdRequest& request : std::exchange(waiting_, {}))
    carrier_->send(in_slots(std::move(request)));
}

}  // namespace tenure
