#pragma once

// All that a rescuer sees of the world, so that tests can run a fleet of them in virtual time.

#include "base/result.h"
#include "base/task.h"
#include "base/time.h"
#include "tenure/lost.h"
#include "tenure/types.h"

namespace tenure::ha {

// Of a guest's start.
struct Success {
  Time at;                // Time() if it has not succeeded.
  bool was_held = false;  // The guest is known to have held its lease then.
};

// This host's tenured. The calls are as in AsyncClient.
class LocalDaemon {
 public:
  virtual ~LocalDaemon() = default;

  virtual Task<Expected<Estates>> watch_estates(uint64_t seen) = 0;
  virtual Task<Expected<LostList>> lost(LostQuery query) = 0;
  // Of the hosts and the disks.
  virtual Task<Expected<Status>> status() = 0;
  // The same, but it may leave the hosts out.
  virtual Task<Expected<Status>> own_status() = 0;
  virtual Task<Expected<std::vector<LostLease>>> guests_here() = 0;

  virtual Task<Expected<uint64_t>> rescue(LostLease lease, Duration wait) = 0;
  virtual Task<Expected<Definition>> definition(std::string lease, uint64_t generation) = 0;
  virtual Task<Expected<>> settle(std::string lease, uint64_t generation, Success start) = 0;
  virtual Task<Expected<>> give_back(std::string lease, uint64_t generation, std::string why) = 0;
  virtual Task<Expected<std::vector<OpenRescue>>> open_rescues() = 0;
  virtual Task<Expected<>> record_rescue(LostLease guest, bool runs) = 0;
  virtual Task<Expected<>> offer_room(HostFacts facts) = 0;
};

class Hypervisor {
 public:
  virtual ~Hypervisor() = default;

  virtual bool can_start(const std::string& kind) const = 0;
  // The memory that is left, if guests have been promised `promised`, and those that are yet to
  // start have `unclaimed` of that.
  virtual uint64_t room(uint64_t promised, uint64_t unclaimed) const = 0;
  // What they may add up to. The other hosts are told of each change, so it should be steady.
  virtual uint64_t limit(uint64_t promised) const { return promised + room(promised, 0); }
  // The same, if nothing else used this host's memory.
  virtual uint64_t most() const { return limit(0); }
  // The guest is to take the lease itself, which this host has rescued at that generation.
  // It `is_at_home` if this host is known to have run it last.
  virtual Task<Result<>> start(std::string lease, uint64_t generation, Definition definition,
                               bool is_at_home) = 0;
  // Whether a guest whose start has just succeeded is known to hold that lease. It asks no daemon.
  virtual bool holds(const GuestFacts& /*guest*/, uint64_t /*generation*/) const { return false; }
};

}  // namespace tenure::ha
