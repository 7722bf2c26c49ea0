#include "platform/disks/nbd_link.h"

#include <fcntl.h>
#include <libnbd.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "platform/disks/request_limits.h"
#include "platform/disks/slot_format.h"

namespace tenure {
namespace {

// Bounds one turn, so that a busy disk cannot starve the others.
constexpr size_t kMostRepliesAtOnce = 32;

// libnbd's message, less the name of the function that failed.
std::string last_error() {
  const char* const message = nbd_get_error();
  const std::string text = message != nullptr ? message : "unknown error";
  return text.starts_with("nbd_") ? text.substr(text.find(' ') + 1) : text;
}

bool is_readable(int fd) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return poll(&entry, 1, 0) > 0;
}

}  // namespace

NbdLink::NbdLink(asio::io_context& io, BufferPool& pool, const std::string& uri, Events events,
                 bool read_only)
    : pool_(pool),
      events_(std::move(events)),
      read_only_(read_only),
      socket_(io),
      report_later_(io, [this] { report(); }) {
  if (const Result<> started = connect(uri); !started) broken_ = started.error();
  if (!broken_ && events_.stuck) cut_watch_.emplace(io, socket_.native_handle(), events_.stuck);
  report_later_.set(kLongAgo);
}

SectorNo NbdLink::size() const { return nbd_get_size(nbd_) / kSectorBytes; }

size_t NbdLink::block_bytes() const {
  return std::max<int64_t>(nbd_get_block_size(nbd_, LIBNBD_SIZE_MINIMUM), kSectorBytes);
}

// In whole slots, as those are atomic too.
size_t NbdLink::most_bytes() const {
  const int64_t stated = nbd_get_block_size(nbd_, LIBNBD_SIZE_MAXIMUM);
  return stated > 0 ? stated / kWideSlotBytes * kWideSlotBytes : kMostRequestBytes;
}

void NbdLink::end_part(Sent& sent) {
  if (--sent.parts == 0) finished_.splice(finished_.end(), sent_, sent.place);
}

void NbdLink::send(NbdRequest request) {
  Sent& sent = sent_.emplace_back(Sent{.request = std::move(request), .link = this});
  sent.place = std::prev(sent_.end());
  if (broken_) return;
  if (cut_watch_) cut_watch_->on_request();
  set_corked(true);

  const bool writes = sent.request.data != nullptr;
  const std::shared_ptr<Bytes> room =
      writes ? nullptr : pool_.take(sent.request.read_sectors * kSectorBytes);
  if (room) sent.request.data = room;

  // Only a sector is atomic, so a request may go in parts.
  const Bytes& data = *sent.request.data;
  const size_t most = most_bytes();
  const nbd_completion_callback completion{.callback = on_completion, .user_data = &sent};
  sent.parts = (data.size() + most - 1) / most;
  for (size_t start = 0; start < data.size() && !broken_; start += most) {
    const size_t bytes = std::min(most, data.size() - start);
    const uint64_t offset = sent.request.first * kSectorBytes + start;
    const int64_t cookie =
        writes ? nbd_aio_pwrite(nbd_, &data[start], bytes, offset, completion, LIBNBD_CMD_FLAG_FUA)
               : nbd_aio_pread(nbd_, &(*room)[start], bytes, offset, completion, 0);
    note(0);
    if (cookie < 0 && !broken_) {  // libnbd refused it.
      sent.error = last_error();
      end_part(sent);
    }
  }
  report_later_.set(kLongAgo);
}

// The requests of one turn of the loop share a packet. A Unix socket refuses this, and needs none.
void NbdLink::set_corked(bool corked) {
  const int value = corked ? 1 : 0;
  if (std::exchange(corked_, corked) != corked)
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

std::list<NbdRequest> NbdLink::close() {
  cut_watch_.reset();
  nbd_close(std::exchange(nbd_, nullptr));
  // Closing would reset it too, but not while a child that is starting has a copy.
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  if (socket_.is_open()) std::ignore = ::connect(socket_.native_handle(), &nowhere, sizeof nowhere);
  asio::error_code ignored;
  socket_.close(ignored);
  sent_.splice(sent_.begin(), finished_);
  std::list<NbdRequest> requests;
  for (Sent& sent : sent_) requests.push_back(std::move(sent.request));
  sent_.clear();
  return requests;
}

// libnbd holds its lock here, so the callback has to wait for report().
int NbdLink::on_completion(void* user_data, int* error) {
  Sent& sent = *static_cast<Sent*>(user_data);
  NbdLink& link = *sent.link;
  // A server that says this is waiting for us to hang up.
  if (*error == ESHUTDOWN) link.broken_ = "the server is shutting down";
  if (*error != 0) sent.error = std::strerror(*error);
  link.end_part(sent);
  if (link.cut_watch_) link.cut_watch_->on_answer(!link.sent_.empty());
  return 1;  // Retires the command.
}

// libnbd turns on TCP_NODELAY itself.
Result<> NbdLink::connect(const std::string& uri) {
  nbd_ = nbd_create();
  // A simple reply fills the whole buffer or fails, so the buffer needs no clearing.
  if (nbd_ == nullptr || nbd_set_request_structured_replies(nbd_, false) != 0 ||
      nbd_set_pread_initialize(nbd_, false) != 0 || nbd_aio_connect_uri(nbd_, uri.c_str()) != 0) {
    return failure("{}", last_error());
  }
  const int fd = fcntl(nbd_aio_get_fd(nbd_), F_DUPFD_CLOEXEC, 0);
  if (fd < 0) return failure("cannot watch the socket: {}", std::strerror(errno));
  socket_.assign(fd);
  // Set from the start, so that our death resets the connection too.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  if (setsockopt(fd, SOL_SOCKET, SO_LINGER, &reset, sizeof reset) != 0) {
    return failure("cannot set SO_LINGER: {}", std::strerror(errno));
  }
  // The kernel's first guess is smaller than one large reply, which then sometimes waits 200 ms
  // for a window update. Asking to be woken only for so much makes it enlarge the buffer. SO_RCVBUF
  // would pin it instead, and at no more than net.core.rmem_max, which is often 208 KiB.
  for (const int wake_at : {2 << 20, 1}) {
    if (setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &wake_at, sizeof wake_at) != 0) {
      return failure("cannot set SO_RCVLOWAT: {}", std::strerror(errno));
    }
  }
  return {};
}

Result<> NbdLink::check_server() const {
  if (block_bytes() > kWideSlotBytes) {
    return failure("the server's least block size is {} bytes, and at most {} will do",
                   block_bytes(), kWideSlotBytes);
  }
  if (most_bytes() == 0)
    return failure("the server's largest request must be at least {} bytes", kWideSlotBytes);
  if (size() * kSectorBytes < least_slot_bytes(block_bytes()))
    return failure("the export is smaller than a sector");
  if (read_only_) return {};
  if (nbd_is_read_only(nbd_) != 0) return failure("the export is read-only");
  if (nbd_can_fua(nbd_) != 1) {
    return failure("the server does not offer FUA, so its writes may not be durable");
  }
  if (nbd_can_multi_conn(nbd_) != 1) {
    return failure("the server does not offer multi-conn, so hosts may miss each other's writes");
  }
  return {};
}

void NbdLink::watch() {
  const unsigned direction = nbd_aio_get_direction(nbd_);
  if ((direction & LIBNBD_AIO_DIRECTION_READ) != 0 && !std::exchange(reading_, true)) {
    socket_.async_wait(socket_.wait_read, lifetime_.guard([this](asio::error_code) {
      reading_ = false;
      on_readable();
      report();
    }));
  }
  if ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 && !std::exchange(writing_, true)) {
    socket_.async_wait(socket_.wait_write, lifetime_.guard([this](asio::error_code) {
      writing_ = false;
      if ((nbd_aio_get_direction(nbd_) & LIBNBD_AIO_DIRECTION_WRITE) != 0) {
        note(nbd_aio_notify_write(nbd_));
      }
      report();
    }));
  }
}

// libnbd takes one reply for each notice. After a notice with nothing to read it sends no request
// until the next reply, which may never come, so we look first.
void NbdLink::on_readable() {
  for (size_t turn = 0; turn < kMostRepliesAtOnce && !broken_; ++turn) {
    if ((nbd_aio_get_direction(nbd_) & LIBNBD_AIO_DIRECTION_READ) == 0) return;
    if (!is_readable(socket_.native_handle())) return;
    note(nbd_aio_notify_read(nbd_));
    if (sent_.empty()) return;
  }
}

// Notes whether the last call into libnbd ended the connection.
void NbdLink::note(int status) {
  if (broken_) return;
  if (status != 0 || nbd_aio_is_dead(nbd_) != 0) {
    broken_ = last_error();
  } else if (nbd_aio_is_closed(nbd_) != 0) {
    broken_ = "the server closed the connection";
  }
}

void NbdLink::report() {
  set_corked(false);
  const auto self = lifetime_.watch();
  // Once broken, failures wait for close(), so that nobody retries on this connection.
  for (size_t left = finished_.size(); left > 0; --left) {
    if (broken_ && !finished_.front().error.empty()) break;
    Sent sent = std::move(finished_.front());
    finished_.pop_front();
    sent.request.done(sent.error.empty() ? Result<Buffer>(std::move(sent.request.data))
                                         : failure("{}", sent.error));
    if (self.expired()) return;
  }
  const bool greeted = !ready_ && !broken_ && nbd_aio_is_ready(nbd_) != 0;
  if (greeted) {
    const Result<> fit = check_server();
    ready_ = fit.has_value();
    if (!fit) broken_ = fit.error();
  }
  if (broken_) return std::exchange(events_.broken, [](const auto&) {})(std::string(*broken_));
  watch();
  if (greeted) std::exchange(events_.ready, {})();
}

}  // namespace tenure
