#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "daemon/holders/users.h"
#include "daemon/host.h"
#include "images/image_question.h"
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
  Result<> add(const wire::Watch& seen, const User& user, pid_t client);
  // No effect unless it is open.
  void end(wire::Id id, const wire::Reply& reply);
  // Call it before this is destroyed.
  void end_all(const Error& error);

 private:
  struct Open {
    std::vector<std::shared_ptr<void>> charges;
    std::function<void()> stop_finding;  // Set while its image is being looked up.
    ImageQuestion question;
    std::vector<Node::WatchId> watches;    // On each of the question's leases.
    std::map<size_t, Status::Lease> news;  // The latest from each of those.
    // Generations that stood beside the one that the client has seen. They may outlast it briefly.
    std::set<uint64_t> companions;
    bool caught_up = false;  // With what the client has seen.
    bool next_is_fresh = false;
  };

  Result<> charge(Open& open, const std::string& lease, const User& user);
  void begin(const wire::Watch& seen, const Storage& image, const User& user);
  void follow(const wire::Watch& seen, FirstNews first);
  void on_news(wire::Watch seen, size_t place, const LeaseStatus& status);
  void refuse(wire::Id id, std::string why);
  void time_out(wire::Id id, std::string why);

  Host& host_;
  std::function<void(const wire::Reply&)> send_;
  std::map<wire::Id, Open> open_;
};

}  // namespace tenure
