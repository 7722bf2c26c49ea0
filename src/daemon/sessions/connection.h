#pragma once

#include <functional>
#include <string>

#include "daemon/holders/users.h"
#include "daemon/turns.h"
#include "platform/file_descriptor.h"
#include "platform/lifetime.h"
#include "platform/unix_socket.h"
#include "wire/codec.h"

namespace tenure {

// The daemon's end of a client's socket. Its handlers must not destroy it.
class Connection {
 public:
  // A client that leaves more than this unread is dismissed.
  static constexpr size_t kMaxUnreadBytes = 8 << 20;
  // Long lists, such as a large cluster's status, count apart. Beyond this, they are refused.
  static constexpr size_t kMaxUnreadListBytes = 64 << 20;

  struct Handlers {
    std::function<void(wire::Request&)> request;
    // The user whose bytes end the requests that come next.
    std::function<void(uid_t)> sent_by;
    // If not, requests that a client left behind when it hung up are dropped unread.
    std::function<bool()> may_release;
    // No more requests will come. `fault` is empty if the client simply closed.
    std::function<void(const std::string& fault)> ended;
    // After `ended`: no process has the other end of the socket any more.
    std::function<void()> hung_up;
  };

  // With a socket that is not open, it ends and hangs up at once.
  Connection(UnixSocket socket, Turns& turns, const User& user, Handlers handlers);
  Connection(const Connection&) = delete;
  ~Connection();

  // Never runs a handler.
  void send(const wire::Reply& reply);
  // It goes with the next bytes, so no later than the next reply.
  void pass(FileDescriptor file) { unsent_file_ = std::move(file); }
  // Says goodbye, and ignores the client from now on. The socket stays open, so that it still
  // shows when the client has hung up.
  void dismiss(const std::string& why, std::optional<wire::Id> up_to = {});  // As in Goodbye.
  void charge_to(const User& user);
  // True even while requests that the client sent before are still unread.
  bool hung_up();

 private:
  void later(std::function<void()> job);
  void count_bytes();
  Result<> check_room_for_list(size_t bytes) const;
  void step();
  void read();
  void take_in(std::string_view bytes, const ucred& sender);
  void write();
  void end(const std::string& fault);
  void await_hang_up();

  UnixSocket socket_;
  Turns& turns_;
  User user_;
  Charge bytes_{user_, Users::kBytes, 0};
  pid_t connector_ = 0;
  Handlers handlers_;
  wire::Decoder<wire::Request> input_;
  std::string output_;
  FileDescriptor unsent_file_;
  size_t sent_ = 0;
  size_t unread_lists_ = 0;  // At most so many of the unsent bytes are long lists'.
  bool ended_ = false;
  bool dismissed_ = false;
  Lifetime lifetime_;
};

}  // namespace tenure
