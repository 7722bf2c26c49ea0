#pragma once

#include <functional>
#include <map>
#include <memory>

#include "daemon/holders/users.h"
#include "daemon/host.h"
#include "wire/messages.h"

namespace tenure {

// One client's watches. Each ends with one reply: once the leader is not the one that it has seen.
class Watching {
 public:
  static constexpr size_t kMost = 1024;

  Watching(Host& host, std::function<void(const wire::Reply&)> send)
      : host_(host), send_(std::move(send)) {}

  bool is_open(wire::Id id) const { return open_.contains(id); }
  // Fails, and sends nothing, if the client or its user has no room for it.
  Result<> add(const wire::Watch& seen, const User& user);
  // No effect unless it is open.
  void end(wire::Id id, const wire::Reply& reply);
  // Call it before this is destroyed.
  void end_all(const Error& error);

 private:
  struct Open {
    Node::WatchId watch = 0;
    std::shared_ptr<Charge> places;
    std::shared_ptr<void> name;
    bool caught_up = false;  // With what the client has seen.
    bool next_is_fresh = false;
  };

  void follow(const wire::Watch& seen, FirstNews first);
  void time_out(wire::Id id, std::string why);

  Host& host_;
  std::function<void(const wire::Reply&)> send_;
  std::map<wire::Id, Open> open_;
};

}  // namespace tenure
