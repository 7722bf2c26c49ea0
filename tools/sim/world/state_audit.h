#pragma once

// Checks the states that a status gives to leases, against what really happened.

#include <limits>
#include <map>

#include "judge/files/workload.h"
#include "protocol/admin/repair.h"
#include "sim/world/world.h"

namespace tenure::sim {

class StateAudit {
 public:
  // Make it as the status is asked for, with the leases that it names.
  StateAudit(World& world, const std::vector<std::string>& named) : world_(&world) {
    for (const std::string& lease : named) {
      if (const std::optional<Generation> writer = straggler(lease)) stragglers_[lease] = *writer;
      if (const std::optional<Generation> offered = offer(lease)) offers_[lease] = *offered;
    }
  }

  void check(const ClusterStatus& status) const {
    for (const LeaseStatus& lease : status.leases) {
      if (lease.lease.starts_with(kOwnLeasePrefix)) continue;
      if (lease.holder) check_granted(lease.lease, *lease.holder);
      for (const Holder& reader : lease.readers) check_granted(lease.lease, reader);
      check_offered(lease);
      const auto before = stragglers_.find(lease.lease);
      if (before == stragglers_.end() || before->second != straggler(lease.lease)) continue;
      world_->context().reach("sim: status is asked while a write may still land");
      if (lease.state != LeaseStatus::State::kFree) continue;
      world_->context().fail("status says that {} is free, but a write of generation {} may land",
                             lease.lease, before->second);
    }
  }

 private:
  std::optional<Generation> straggler(const std::string& lease) const {
    return world_->array(world_->context().image_disk(lease))
        .straggler_before({lease, std::numeric_limits<Generation>::max()});
  }

  std::optional<Generation> offer(const std::string& lease) const {
    const Conduct* giver = world_->context().ledger.leases[lease].giver;
    return giver != nullptr ? giver->untouched_offer(lease) : std::nullopt;
  }

  void check_offered(const LeaseStatus& lease) const {
    const auto before = offers_.find(lease.lease);
    if (before == offers_.end() || before->second != offer(lease.lease)) return;
    world_->context().reach("sim: status is asked while an offer stands");
    if (lease.offered && lease.holder->generation == before->second) return;
    world_->context().fail("status misses the offer of {}, generation {}", lease.lease,
                           before->second);
  }

  void check_granted(const std::string& lease, const Holder& holder) const {
    if (world_->context().ledger.granted.contains({lease, holder.generation})) return;
    world_->context().fail("status says that {} holds {}, but generation {} was never granted",
                           holder.host_name, lease, holder.generation);
  }

  World* world_;
  std::map<std::string, Generation> stragglers_;
  std::map<std::string, Generation> offers_;
};

}  // namespace tenure::sim
