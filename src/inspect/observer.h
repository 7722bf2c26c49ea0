#pragma once

#include <map>
#include <string>
#include <vector>

#include "inspect/snapshot.h"
#include "protocol/api.h"
#include "protocol/io/generation_clock.h"
#include "tenure/types.h"

namespace tenure::inspect {

// Works out a cluster's status from its disks, on a machine that has not joined. It gives no
// verdicts, so a host is live until one that has joined finds it dead.
class Observer {
 public:
  Observer(Scheduler& scheduler, std::vector<Disk*> disks)
      : scheduler_(scheduler), disks_(std::move(disks)) {}

  // Reports on the named leases, or on all. Ages get better with each look, since the first cannot
  // tell how long ago the newest write was.
  Task<Status> look(std::vector<std::string> leases);
  // Until a host has renewed between two looks, all may have stopped long ago, and are unknown. So
  // this looks again until one renews, or all are late. While a disk is away, it also waits a
  // little for their word on the others. If a stray is in the way, it finds out whether that
  // renews.
  Task<Status> look_until_sure(std::vector<std::string> leases);

 private:
  struct Sighting {
    Stamp renewal;
    Time since;
    bool has_risen = false;
  };
  struct Stray {
    Stamp renewal;
    Time since;
    int rises = 0;
  };

  void watch_strays(Group& group);
  bool may_revive_a_stray(const Status& status) const;
  Result<std::vector<HostStatus>> list_hosts(const Group& group);
  void hear_vouchers(const Group& group);
  Duration silence_of(HostId id, const Record& record, const Pulse& pulse, Generation leapt_to);

  Scheduler& scheduler_;
  const std::vector<Disk*> disks_;
  const Time connected_by_ = scheduler_.now() + DiskCopy::kPatience;
  // What is remembered of the cluster from look to look.
  ClusterId cluster_ = 0;
  std::optional<GenerationClock> clock_;
  std::map<HostId, Sighting> sightings_;
  std::map<std::pair<HostId, Incarnation>, Stray> strays_;
  bool seen_a_renewal_ = false;
  DiskSet vouched_;  // Since look_until_sure began.
  bool lacks_vouchers_ = false;
};

}  // namespace tenure::inspect
