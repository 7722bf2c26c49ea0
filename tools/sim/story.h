#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/world/faults.h"

namespace tenure::sim {

// A cluster for scenario tests. Calls that return an answer let virtual time pass until they have
// it. Faults return at once. Holders write to their images twice a second.
class Story : public Faults {
 public:
  // A request that was made earlier.
  struct Call {
    HostNumber host = 0;
    Clients::Call id = 0;
    std::optional<AcquireResult> result;  // Unset until it returns.
    Instant returned{};

    bool granted() const { return result && result->outcome == AcquireResult::Outcome::kGranted; }
  };

  explicit Story(World& world) : Faults(world), world_(world) {}

  Instant now() const { return world_.now(); }
  void wait(Duration length) { world_.run_for(length); }
  // Runs `action` once, at the host's Nth next moment of that kind.
  void when(HostNumber host, Moment moment, Traps::Action action, uint32_t nth = 1);
  // Lets time pass until the host's next renewal is on a majority.
  void wait_for_renewal(HostNumber host);
  // Lets time pass until the host arms its watchdog, to claim an ID.
  void wait_for_claim(HostNumber host);

  // Starts the hosts that are down, and says whether all have joined within `limit`.
  bool start_all(Duration limit = 10min);
  bool up(HostNumber host) { return world_.boot(host) != nullptr; }
  std::optional<HostId> id_of(HostNumber host);
  // The lowest that no running host has.
  HostId unused_id();
  // When the host's watchdog last reset it.
  std::optional<Instant> reset_at(HostNumber host);
  size_t resets();

  // The host must be up.
  const Call& ask(HostNumber host, Ask ask);
  const Call& ask(HostNumber host, const std::string& lease, Duration wait = {});
  const Call& campaign(HostNumber host, const std::string& election);
  // Its result, or kUnavailable if the host went down first.
  AcquireResult await(const Call& call);
  AcquireResult acquire(HostNumber host, const std::string& lease, Duration wait = {});
  // Returns once other hosts can take the lease, or after `limit`.
  bool release(HostNumber host, const std::string& lease, Duration limit = 10min);
  // Unset if no answer came.
  std::optional<ClusterStatus> status(HostNumber host, std::vector<std::string> leases = {});

  // Empty if every promise and every other check has held.
  std::vector<std::string> failures();

 private:
  World& world_;
  std::deque<Call> calls_;
};

}  // namespace tenure::sim
