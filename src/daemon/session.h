#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "daemon/connection.h"
#include "daemon/host.h"
#include "daemon/peer.h"
#include "daemon/wards.h"

namespace tenure {

// One client's requests and leases. It outlives the client's use of the socket for as long as any
// of the client's processes could write.
class Session {
 public:
  // Leases that are asked for and not yet decided.
  static constexpr size_t kMaxOpenLeases = 16384;
  // Shares take no room on the disks beyond the first, so they need a limit of their own.
  static constexpr size_t kMaxGrants = 32768;
  static constexpr size_t kMaxWatches = 1024;

  // `finished` runs when nothing is held and no request can come. It must not destroy the session.
  Session(EventLoop& loop, Host& host, Turns& turns, Wards& wards, UnixSocket socket,
          std::unique_ptr<Peer> peer, std::function<void()> finished);

  // The host has expired.
  void stop_holder();
  void dismiss(const std::string& why);

 private:
  // What a lease counts against its user. Null for a privileged one.
  using Places = std::shared_ptr<Share>;
  using Ending = monitor::LeaseLog::Ending;

  struct OpenTogether {
    Together::RequestId request = 0;
    size_t leases = 0;
    std::vector<Places> places;
  };
  struct OpenAcquire {
    std::map<uint32_t, Node::RequestId> undecided;  // By place in the call.
    std::optional<OpenTogether> together;
    std::vector<wire::Decision> unsent;
    Time asked = host_now();
  };
  struct Grant {
    Generation generation = 0;
    wire::Id request = 0;
    uint32_t index = 0;  // Its place in that request.
    bool shared = false;
  };
  struct OpenWatch {
    Node::WatchId watch = 0;
    Places places;
  };

  void on_request(wire::Request& request);
  void on_ended(const std::string& fault);
  void on_holder_gone();

  void handle(wire::Hello& hello);
  void handle(wire::Acquire& request);
  void handle(wire::Cancel& request);
  void handle(wire::Confirm& request);
  void handle(wire::Release& request);
  void handle(wire::Offer& request);
  void handle(wire::AskStatus& request);
  void handle(wire::AskMetrics& request);
  void handle(wire::Leave& request);
  void handle(wire::RepairDisk& request);
  void handle(wire::Abandon& request);
  void handle(wire::Publish& request);
  void handle(wire::Watch& request);
  void handle(wire::ForProcess& request);

  void acquire_each(wire::Id id, const std::vector<LeaseRequest>& leases, Duration wait);
  void acquire_all(wire::Id id, const std::vector<LeaseRequest>& leases, Duration wait);
  void refuse_all(wire::Id id, const std::string& lease, Error error);
  Result<AcquireRequest> admit(const LeaseRequest& lease, Duration wait) const;
  Places take_places(const LeaseRequest& lease) const;
  std::function<void()> with_places(const std::string& lease, std::function<void()> done);
  Result<> widen_places(const LeaseRequest& lease);
  void grant(wire::Id id, uint32_t index, const AcquireRequest& asked, Generation generation);
  std::optional<Grant> give_up(const std::string& lease);
  void end_watch(wire::Id id, const wire::Reply& reply);
  void end_undecided(wire::Id id, const Error& error);
  void end_all_undecided(const Error& error);
  void queue(wire::Id id, wire::Decision decision);
  void send_decisions(wire::Id id);
  Result<> check_held(const std::vector<std::string>& leases) const;
  std::function<void()> answer_after(size_t steps, const std::shared_ptr<wire::Done>& reply);
  void log_end(const std::string& lease, Ending ending);
  void release_unasked(const std::string& lease, ImageWrites writes);
  void refuse_if_failed(wire::Id id, const Result<>& result);
  Result<> check_privileged() const;

  EventLoop& loop_;
  Host& host_;
  Turns& turns_;
  Wards& wards_;
  std::unique_ptr<Peer> peer_;
  std::function<void()> finished_;
  bool greeted_ = false;
  std::map<wire::Id, OpenAcquire> acquires_;
  size_t open_leases_ = 0;
  // Each share is a grant of its own, and the oldest comes first.
  std::multimap<std::string, Grant> held_;
  // Not released yet, but perhaps taken. The client no longer writes for these.
  std::map<std::string, Generation> offered_;
  std::set<std::string> offered_shares_;  // Those of `offered_` that are shares.
  std::map<wire::Id, OpenWatch> watches_;
  std::unordered_map<std::string, Places> places_;
  Connection connection_;
  Lifetime lifetime_;
};

}  // namespace tenure
