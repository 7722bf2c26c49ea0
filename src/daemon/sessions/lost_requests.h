#pragma once

#include <functional>
#include <map>

#include "daemon/holders/peer.h"
#include "daemon/host.h"
#include "protocol/lost_calls.h"
#include "wire/messages.h"

namespace tenure {

// One client's requests about lost leases and definitions.
class LostRequests {
 public:
  static constexpr size_t kMostWatches = 16;

  LostRequests(Host& host, std::function<void(const wire::Reply&)> send)
      : host_(host), send_(std::move(send)) {}

  void serve(wire::AboutLost& request, Peer& peer);
  // No effect unless it is a watch that is open, or a rescue that no process has taken.
  void end(wire::Id id, const Error& error);
  // Call it before this is destroyed.
  void end_all(const Error& error);

 private:
  struct Rescue {
    std::string lease;
    Node::RequestId request = 0;
    Generation generation = 0;  // Once it is granted.
  };

  Result<> start(wire::AboutLost& request, Peer& peer);
  Task<> watch(wire::Id id, uint64_t seen);
  Task<> settle(wire::Id id, std::string lease, Generation generation);
  Result<> rescue(const wire::AboutLost& request, int pid);
  void forget_ended_rescues();
  LostCalls::Done<> confirm(wire::Id id);
  template <typename T>
  LostCalls::Done<T> answer(wire::Id id, T wire::LostReply::* field, const User& user,
                            size_t kept = 0);

  Host& host_;
  std::function<void(const wire::Reply&)> send_;
  std::map<wire::Id, Task<>> watches_;
  std::map<wire::Id, Rescue> rescues_;
  Tasks settling_;
  Lifetime lifetime_;
};

}  // namespace tenure
