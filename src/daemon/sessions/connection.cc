#include "daemon/sessions/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "daemon/sessions/client_socket.h"
#include "platform/clock.h"
#include "platform/passed_file.h"

namespace tenure {
namespace {

// No client can read one at once, and to refuse one changes nothing.
bool is_a_long_list(const wire::Reply& reply, size_t bytes) {
  constexpr size_t kLong = 1 << 20;
  return bytes > kLong && (std::holds_alternative<wire::StatusReply>(reply) ||
                           std::holds_alternative<wire::LostReply>(reply) ||
                           std::holds_alternative<wire::EventBatch>(reply));
}

}  // namespace

Connection::Connection(UnixSocket socket, Turns& turns, const User& user, Handlers handlers)
    : socket_(std::move(socket)), turns_(turns), user_(user), handlers_(std::move(handlers)) {
  prepare_client_socket(socket_);
  if (const std::optional<ucred> peer = peer_of(socket_.native_handle())) connector_ = peer->pid;
  later([this] { read(); });
}

Connection::~Connection() { close_client_socket(socket_); }

void Connection::later(std::function<void()> job) {
  turns_.add(lifetime_.guard(std::move(job)), user_.uid());
}

void Connection::charge_to(const User& user) {
  user_ = user;
  bytes_.move_to(user_);
}

void Connection::count_bytes() { bytes_.set(input_.buffered() + output_.size()); }

// It leaves the user room for its other requests and replies, which cannot be refused.
Result<> Connection::check_room_for_list(size_t bytes) const {
  if (unread_lists_ > kMaxUnreadListBytes)
    return failure("a client may leave at most {} bytes of long lists unread", kMaxUnreadListBytes);
  return user_.check_room(Users::kBytes, bytes + kMaxUnreadBytes);
}

void Connection::send(const wire::Reply& reply) {
  if (dismissed_) return;
  const size_t unread = output_.size() - sent_;
  unread_lists_ = std::min(unread_lists_, unread);
  if (unread - unread_lists_ > kMaxUnreadBytes) {
    return dismiss(fmt::format("the client fell over {} bytes behind in reading", kMaxUnreadBytes));
  }
  std::string frame;
  wire::encode(reply, frame);
  if (is_a_long_list(reply, frame.size())) {
    if (const Result<> room = check_room_for_list(frame.size()); !room)
      return send(wire::Done{id_of(reply), Error{ErrorCode::kRefused, room.error()}});
    unread_lists_ += frame.size();
  } else if (const Result<> room = user_.check_room(Users::kBytes, frame.size()); !room) {
    return dismiss(room.error());
  }
  const bool idle = output_.empty();
  output_ += frame;
  if (idle) write();
  count_bytes();
}

void Connection::dismiss(const std::string& why, std::optional<wire::Id> up_to) {
  if (std::exchange(dismissed_, true)) return;
  const bool idle = output_.empty();
  wire::encode(wire::Goodbye{why, up_to}, output_);
  if (idle) write();
  end(why);
}

void Connection::end(const std::string& fault) {
  if (std::exchange(ended_, true)) return;
  later([this, fault] { handlers_.ended(fault); });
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
    // Earlier requests that still wait for the disks may have taken the room.
    const Result<> sound =
        request.and_then([&](auto&) { return user_.check_room(Users::kBytes, 0); });
    sound ? handlers_.request(**request) : dismiss(sound.error());
  }
  if (ended_) {
    std::exchange(input_, {});  // An assignment would keep the memory.
    return read();
  }
  later([this] { step(); });
}

void Connection::read() {
  count_bytes();
  std::array<char, 32 << 10> bytes;
  ucred sender{};
  const ssize_t count = receive_plain(socket_, bytes, sender);
  const auto take_turn = [this](auto...) { later([this] { step(); }); };
  if (count > 0) {
    take_in({bytes.data(), static_cast<size_t>(count)}, sender);
    count_bytes();
    take_turn();
  } else if (count < 0 && errno == EAGAIN) {
    socket_.async_wait(UnixSocket::wait_read, lifetime_.guard(take_turn));
  } else {
    if (count < 0 && errno == EPROTO) dismiss("a client may not send descriptors");
    end("");
    await_hang_up();
  }
}

// Children have the socket so that they keep the leases, and may since have become anybody.
void Connection::take_in(std::string_view bytes, const ucred& sender) {
  if (sender.pid != connector_) return dismiss("only the process that connected may send requests");
  handlers_.sent_by(sender.uid);
  const Result<> room = user_.check_room(Users::kBytes, bytes.size());
  room ? input_.feed(bytes) : dismiss(room.error());
}

void Connection::write() {
  const ssize_t count =
      send_with_file(socket_.native_handle(), std::string_view(output_).substr(sent_),
                     unsent_file_.get(), MSG_DONTWAIT | MSG_NOSIGNAL);
  // If the kernel refuses to pass the file, the bytes go without it.
  if (unsent_file_ && (count > 0 || errno != EAGAIN)) {
    unsent_file_.reset();
    if (count < 0) return write();
  }
  if (count > 0) sent_ += count;
  if (sent_ == output_.size() || (count < 0 && errno == EPIPE) || !socket_.is_open()) {
    std::string().swap(output_);
    sent_ = 0;
    return count_bytes();
  }
  if (sent_ > output_.size() / 2) output_.erase(0, std::exchange(sent_, 0));
  socket_.async_wait(UnixSocket::wait_write, lifetime_.guard([this](auto) { write(); }));
}

bool Connection::hung_up() {
  if (!socket_.is_open()) return true;
  pollfd event{socket_.native_handle(), 0, 0};
  return poll(&event, 1, 0) == 1 && (event.revents & POLLHUP) != 0;
}

// The end of input is not enough: one process can shut down a socket that others still have.
void Connection::await_hang_up() {
  if (hung_up()) {
    later([this] { handlers_.hung_up(); });
  } else {
    socket_.async_wait(UnixSocket::wait_error, lifetime_.guard([this](auto) { await_hang_up(); }));
  }
}

}  // namespace tenure
