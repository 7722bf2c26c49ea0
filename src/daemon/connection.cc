#include "daemon/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "platform/clock.h"

namespace tenure {

Connection::Connection(UnixSocket socket, Turns& turns, Handlers handlers)
    : socket_(std::move(socket)), turns_(turns), handlers_(std::move(handlers)) {
  turns_.add(lifetime_.guard([this] { read(); }));
}

void Connection::send(const wire::Reply& reply) {
  if (dismissed_) return;
  if (output_.size() > kMaxUnreadBytes) {
    return dismiss(fmt::format("the client fell over {} bytes behind in reading", kMaxUnreadBytes));
  }
  const bool idle = output_.empty();
  wire::encode(reply, output_);
  if (idle) write();
}

void Connection::dismiss(const std::string& why) {
  if (std::exchange(dismissed_, true)) return;
  const bool idle = output_.empty();
  wire::encode(wire::Goodbye{why}, output_);
  if (idle) write();
  end(why);
}

void Connection::end(const std::string& fault) {
  if (std::exchange(ended_, true)) return;
  turns_.add(lifetime_.guard([this, fault] { handlers_.ended(fault); }));
}

// Clients take turns by time, so that small requests do not crawl behind large ones.
void Connection::step() {
  if (!handlers_.may_release() && hung_up()) {
    end("");
    return await_hang_up();
  }
  const Time turn_ends = host_now() + 250us;
  while (!ended_ && host_now() < turn_ends) {
    auto request = input_.next();
    if (request && !*request) return read();
    request ? handlers_.request(**request) : dismiss(request.error());
  }
  if (ended_) {
    input_ = {};
    return read();
  }
  turns_.add(lifetime_.guard([this] { step(); }));
}

void Connection::read() {
  std::array<char, 32 << 10> bytes;
  const ssize_t count = recv(socket_.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  const auto take_turn = [this](auto...) { turns_.add(lifetime_.guard([this] { step(); })); };
  if (count > 0) {
    input_.feed({bytes.data(), static_cast<size_t>(count)});
    take_turn();
  } else if (count < 0 && errno == EAGAIN) {
    socket_.async_wait(UnixSocket::wait_read, lifetime_.guard(take_turn));
  } else {
    end("");
    await_hang_up();
  }
}

void Connection::write() {
  const ssize_t count = ::send(socket_.native_handle(), &output_[sent_], output_.size() - sent_,
                               MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count > 0) sent_ += count;
  if (sent_ == output_.size() || (count < 0 && errno == EPIPE)) {
    std::string().swap(output_);
    sent_ = 0;
    return;
  }
  if (sent_ > output_.size() / 2) output_.erase(0, std::exchange(sent_, 0));
  socket_.async_wait(UnixSocket::wait_write, lifetime_.guard([this](auto) { write(); }));
}

bool Connection::hung_up() {
  pollfd event{socket_.native_handle(), 0, 0};
  return poll(&event, 1, 0) == 1 && (event.revents & POLLHUP) != 0;
}

// The end of input is not enough: one process can shut down a socket that others still have.
void Connection::await_hang_up() {
  if (hung_up()) {
    turns_.add(lifetime_.guard([this] { handlers_.hung_up(); }));
  } else {
    socket_.async_wait(UnixSocket::wait_error, lifetime_.guard([this](auto) { await_hang_up(); }));
  }
}

}  // namespace tenure
