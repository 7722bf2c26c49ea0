#include "platform/disks/nbd_cut_watch.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "platform/clock.h"

namespace tenure {
namespace {

constexpr Duration kCheckEvery = 500ms;
// Each dial replaces the last. A longer round trip could pass no drain check, and is left to TCP.
constexpr Duration kDialEvery = 400ms;
// Until then TCP's next try is under 2 s away, which is sooner than a drain check could end.
constexpr int kLeastRetries = 4;

}  // namespace

CutWatch::CutWatch(asio::io_context& io, int socket, std::function<void()> outlasted)
    : socket_(socket),
      outlasted_(std::move(outlasted)),
      scout_(io),
      alarm_(io, [this] { check(); }) {}

void CutWatch::on_request() {
  if (!std::exchange(waiting_, true)) alarm_.set(host_now() + kCheckEvery);
}

void CutWatch::on_answer(bool more) {
  waiting_ = more;
  cut_ = false;
  asio::error_code ignored;
  scout_.close(ignored);
  if (!more) alarm_.set(kNever);
}

void CutWatch::check() {
  cut_ = cut_ || has_backed_off();
  alarm_.set(host_now() + (cut_ ? kDialEvery : kCheckEvery));
  if (cut_) dial();
}

// The kernel counts probes instead of retransmissions while it has no route.
bool CutWatch::has_backed_off() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         std::max(info.tcpi_retransmits, info.tcpi_probes) >= kLeastRetries;
}

void CutWatch::dial() {
  asio::ip::tcp::endpoint server;
  socklen_t size = server.capacity();
  if (getpeername(socket_, server.data(), &size) != 0) return;
  asio::error_code failed;
  scout_.close(failed);
  const int fd = socket(server.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return;
  scout_.assign(server.protocol(), fd, failed);
  if (failed) return void(close(fd));
  scout_.async_connect(server, lifetime_.guard([this, dial = ++dials_](asio::error_code error) {
    // A refusal is an answer too: the machine may have rebooted.
    const bool answered = !error || error == asio::error::connection_refused;
    if (answered && cut_ && dial == dials_) std::function<void()>{outlasted_}();
  }));
}

}  // namespace tenure
