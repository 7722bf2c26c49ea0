#pragma once

#include <map>
#include <memory>
#include <set>

#include "daemon/host.h"
#include "daemon/sessions/session.h"
#include "daemon/turns.h"
#include "platform/listener.h"

namespace tenure {

// Accepts clients, and keeps a session for each.
class Server {
 public:
  // `disks` are the addresses of the lock disks.
  Server(EventLoop& loop, Host& host, const LockDisks& disks);

  void demand_a_record_of_forks() { peers_.demand_a_record_of_forks(); }
  void set_image_map(const ImageMap& map) { peers_.set_image_map(map); }
  ImageFlags& image_flags() { return peers_.image_flags(); }
  // Adopts the last daemon's holders, and releases what none of them had. Call it first.
  Result<> restore();
  void listen(UnixAcceptor acceptor);
  void stop_holders();
  // Clients can connect meanwhile, and their requests wait.
  void set_held(bool held) { turns_.set_held(held); }
  void dismiss_all(const std::string& why);

 private:
  void on_accept(UnixSocket socket);
  Result<> check_room(uid_t uid);
  Result<> admit(UnixSocket& socket);
  Session& add(UnixSocket socket, std::unique_ptr<Peer> peer);

  EventLoop& loop_;
  Host& host_;
  size_t max_sessions_;
  Turns turns_{loop_.io()};
  Users users_;
  Peers peers_;
  Wards wards_{loop_, host_, turns_, peers_};
  Session::Absentees absentees_;
  // Each holder of the last daemon's may connect once beyond the limits.
  std::multiset<pid_t> may_return_;
  uint64_t last_session_ = 0;
  std::map<uint64_t, Session> sessions_;
  std::optional<Listener> listener_;
};

}  // namespace tenure
