#pragma once

#include <functional>
#include <list>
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

  LostRequests(Scheduler& scheduler, Host& host, std::function<void(const wire::Reply&)> send)
      : scheduler_(scheduler), host_(host), send_(std::move(send)) {}

  // `token` is as in wire::Hello.
  void serve(wire::AboutLost& request, Peer& peer, uint64_t token);
  // Calls `done`, perhaps at once, when those leases would be listed if this host died.
  void once_relisted(std::vector<std::string> leases, std::function<void()> done);
  // The client's command has ended, and may have been a rescued guest.
  void note_run(const std::string& lease, const wire::Flush& flush);
  // As in LostCalls.
  void forget(std::string lease, LostCalls::Done<> done);
  // For a client that has gone. Its leases stay listed, unless they have left the list already.
  void stop_forgetting();
  // No effect unless it is a watch that is open, or a rescue that no process has taken.
  void end(wire::Id id, const Error& error);
  // Call it before this is destroyed.
  void end_all(const Error& error);

 private:
  Result<> start(wire::AboutLost& request, Peer& peer);
  Result<> attend(wire::Id id, const std::optional<HostFacts>& offer);
  Task<> watch(wire::Id id, uint64_t seen);
  Task<> await_relisted(std::vector<std::string> leases, std::function<void()> done);
  Result<> rescue(const wire::AboutLost& request, int pid);
  LostCalls::Done<> confirm(wire::Id id);
  template <typename T>
  LostCalls::Done<T> answer(wire::Id id, T wire::LostReply::* field, const User& user,
                            size_t kept = 0);

  Scheduler& scheduler_;
  Host& host_;
  std::function<void(const wire::Reply&)> send_;
  std::map<wire::Id, Task<>> watches_;
  std::map<wire::Id, Node::RequestId> rescues_;  // Those that are undecided.
  std::list<uint64_t> forgets_;
  uint64_t client_ = 0;
  bool attends_ = false;
  bool offers_room_ = false;
  Tasks tasks_;
  Lifetime lifetime_;
};

}  // namespace tenure
