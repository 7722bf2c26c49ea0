#pragma once

#include "protocol/api.h"
#include "sim/world/runtime.h"

namespace tenure::sim {

// Checks each thing that a node tells its clients and its watchdog against the truth.
//
// Nobody can tell a dead host from one that runs until its deadline with writes in flight. So
// takeovers are judged as if every host did, which makes each crash a test of the worst case.
class Conduct {
 public:
  Conduct(Context& context, HostNumber host, Clock clock, Runtime& runtime)
      : context_(context), host_(host), clock_(clock), runtime_(&runtime) {}
  Conduct(const Conduct&) = delete;

  void arms(Time deadline, const Timers& timers);
  void joins(HostId id);
  // The incarnation goes on in another process.
  void resumes(Runtime& runtime, const std::vector<Kept>& kept, bool joined);
  void extends(Time deadline, const Timers& timers);
  void hastens(Time deadline);
  void grants(const AcquireRequest& request, Generation generation, Instant asked);
  void releases(const std::string& lease, ImageWrites writes);
  void offers(const std::string& lease);
  void has_offered(const std::string& lease, Generation generation);
  // The generation of the lease's offer, if it has returned, stands, and has had no presenter.
  std::optional<Generation> untouched_offer(const std::string& lease) const;
  void closes_offer(const std::string& lease, Generation generation);
  void presents(const AcquireRequest& request);
  void presents_too_late(const AcquireRequest& request);
  void calls_outdated(const AcquireRequest& request);
  // It has expired, or begun to leave.
  void retires() { retired_ = true; }
  std::vector<uint64_t> requests_so_far() const;
  void disarms(const std::vector<uint64_t>& requests_before, std::optional<SectorNo> spared);

 private:
  struct Share {
    Generation generation = 0;
    size_t readers = 0;
    size_t offers = 0;
  };

  Instant deadline() const { return clock_.instant_of(deadline_); }
  Instant expiry() const { return clock_.instant_of(deadline_ - timers_.fence + timers_.expiry); }

  bool is_gone() const { return retired_ || !runtime_->process().alive(); }
  bool has_drained_predecessors(size_t disk) const;
  template <typename Predicate>
  bool on_a_majority(Predicate holds_for) const;
  void check_saved(Time deadline);
  Duration least_drain(const AcquireRequest& request) const;
  void check_takeover(std::string_view what, Instant earliest);
  bool offer_stands(const Ledger::Lease& lease) const;
  void check_offer(const AcquireRequest& request, const Ledger::Lease& lease);
  void grants_share(const AcquireRequest& request, Generation generation);
  void check_share(const AcquireRequest& request, Generation generation);
  void check_readers_gone(const AcquireRequest& request, Duration drain);
  void calls_share_outdated(const AcquireRequest& request);
  // Null if it has neither readers nor offers.
  const Share* share_of(const std::string& lease) const;
  void check_expiry_later(Duration time_lost);

  Context& context_;
  const HostNumber host_;
  const Clock clock_;
  Runtime* runtime_;
  Timers timers_{};
  Time deadline_{};
  Time asked_{};                          // By the last extension.
  Time noted_{};                          // By the one before, which is surely in the notebook.
  const Conduct* predecessor_ = nullptr;  // The last to join with the same ID.
  bool retired_ = false;
  std::map<std::string, Share> shares_;
};

}  // namespace tenure::sim
