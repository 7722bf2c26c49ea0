#include "daemon/sessions/server.h"

#include <sys/socket.h>

#include <cstring>

#include "daemon/sessions/client_socket.h"
#include "platform/processes.h"

namespace tenure {
namespace {

// Unprivileged users get their part of this for requests and replies.
constexpr size_t kBufferedBytes = 128 << 20;

// Clients must never take the descriptors that reconnecting to a disk needs.
size_t make_room_for_sessions() {
  constexpr size_t kMostSessions = 2 * kMaxLeasesPerHost;
  constexpr size_t kOwnDescriptors = 64;
  constexpr size_t kDescriptorsPerSession = 3;  // Its socket, its network, and a process.

  const size_t spare = std::max<size_t>(raise_file_limit(), kOwnDescriptors) - kOwnDescriptors;
  return std::min(spare / kDescriptorsPerSession, kMostSessions);
}

void turn_away(UnixSocket& socket, const std::string& why) {
  std::string goodbye;
  wire::encode(wire::Goodbye{why}, goodbye);
  send(socket.native_handle(), goodbye.data(), goodbye.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  close_client_socket(socket);
}

}  // namespace

Server::Server(EventLoop& loop, Host& host, const LockDisks& disks)
    : loop_(loop),
      host_(host),
      max_sessions_(make_room_for_sessions()),
      users_({max_sessions_, kMaxLeasesPerHost, Host::kMaxOpenReports, kBufferedBytes,
              kMaxWatchedLeases}),
      peers_(loop, turns_, users_, disks) {}

void Server::listen(UnixAcceptor acceptor) {
  listener_.emplace(loop_.io(), std::move(acceptor), std::bind_front(&Server::on_accept, this));
}

void Server::on_accept(UnixSocket socket) {
  if (const Result<> admitted = admit(socket); !admitted) turn_away(socket, admitted.error());
}

Result<> Server::check_room(uid_t uid) {
  if (sessions_.size() >= max_sessions_ + absentees_.size())
    return failure("{} clients are connected, which is the limit", max_sessions_);
  return User(users_, uid).check_room(Users::kConnections, 1);
}

Result<> Server::admit(UnixSocket& socket) {
  const std::optional<ucred> client = peer_of(socket.native_handle());
  if (!client) return failure("cannot identify the client: {}", std::strerror(errno));
  // A holder that is turned away could never release.
  if (Result<> room = check_room(client->uid); !room && !may_return_.extract(client->pid))
    return room;
  auto peer = peers_.of_client(*client);
  if (!peer) return failure("{}", peer.error());
  add(std::move(socket), std::move(*peer));
  return {};
}

Session& Server::add(UnixSocket socket, std::unique_ptr<Peer> peer) {
  const uint64_t key = ++last_session_;
  const auto finished = [this, key] { turns_.add([this, key] { sessions_.erase(key); }); };
  return sessions_
      .try_emplace(key, loop_, host_, turns_, wards_, absentees_, std::move(socket),
                   std::move(peer), finished)
      .first->second;
}

Result<> Server::restore() {
  const Notebook& notebook = host_.notebook();
  const Notebook::Notes grants = notebook.inherited(Notebook::Kind::kGrant);
  const Notebook::Notes offers = notebook.inherited(Notebook::Kind::kOffer);
  const Notebook::Notes bundles = notebook.inherited(Notebook::Kind::kBundle);
  for (const auto& [key, client] : notebook.inherited(Notebook::Kind::kClient)) {
    const std::optional<HolderId> id = Session::holder_in(client);
    auto peer = id ? peers_.adopt(*id) : failure("the notebook names no process for a client");
    if (!peer) return failure("{}", peer.error());
    may_return_.insert(id->pid);
    Session& session = add(UnixSocket(loop_.io()), std::move(*peer));
    session.restore(key, client, grants, offers, bundles);
    session.open_door(std::bind_front(&Server::on_accept, this));
  }
  return wards_.restore().map([this] { host_.release_unclaimed(); });
}

void Server::stop_holders() {
  for (auto& [key, session] : sessions_) session.stop_holder();
  wards_.stop_all();
}

void Server::dismiss_all(const std::string& why) {
  for (auto& [key, session] : sessions_) session.dismiss(why);
}

}  // namespace tenure
