#pragma once

#include <map>
#include <unordered_set>

#include "base/scheduler.h"
#include "config/config.h"
#include "ha/machine.h"
#include "ha/placer.h"

namespace tenure::ha {

// The rescues that this host has under way. Each wins a lost guest's lease, starts the guest, and
// then settles the lease or gives it back. The daemon keeps all their state: whichever step this
// process or this host dies at, the guest runs or is lost again.
class Rescues {
 public:
  // `on_change` runs when a rescue has ended, or has stopped counting as a start.
  Rescues(Scheduler& scheduler, LocalDaemon& daemon, Hypervisor& hypervisor, Placer& placer,
          const HaConfig& config, std::function<void()> on_change);

  // A guest that is parked here `has_room`, as it has never left this host's books.
  void begin(LostLease guest, bool has_room = false);
  bool has(const std::string& lease) const { return rescues_.contains(lease); }
  // Adds to `tenure events` that it runs here, or is given up. Nothing waits for that.
  void record(LostLease guest, bool runs);
  // Those whose leases this host has.
  Task<std::vector<LostLease>> guests_here();
  Means means(const std::vector<LostLease>& here) const;
  // The memory that those take up, but which this host's will does not show as running.
  uint64_t hidden_memory(const std::vector<LostLease>& here) const;
  // Whether the daemon has refused a lease since the last call, as it does once it is cordoned.
  bool was_refused() { return std::exchange(was_refused_, false); }

 private:
  struct Rescue {
    LostLease guest;
    bool won = false;
    bool is_late = false;   // To be won.
    bool has_room = false;  // As of its start.
    Time started = kNever;
  };

  Task<> rescue(LostLease guest, bool has_room);
  Task<Expected<uint64_t>> win(Rescue& rescue);
  Task<Result<Success>> start(Rescue& rescue, uint64_t generation);
  Task<bool> has_room_for(const LostLease& guest);
  Task<bool> await_taker(std::string lease, uint64_t generation);
  Task<bool> conclude(std::string lease, uint64_t generation, Result<Success> start);
  Task<> adopt_open_rescues();
  Task<std::optional<OpenRescue>> find_open(std::string lease, uint64_t generation);
  size_t starting() const;

  Scheduler& scheduler_;
  LocalDaemon& daemon_;
  Hypervisor& hypervisor_;
  Placer& placer_;
  const HaConfig config_;
  std::function<void()> on_change_;
  std::map<std::string, Rescue> rescues_;
  Time probation_ends_ = kLongAgo;
  std::unordered_set<DiskSet> late_;  // As in Means.
  bool was_refused_ = false;
  Time warned_ = kLongAgo;  // Of that.
  Signal starts_changed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure::ha
