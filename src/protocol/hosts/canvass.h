#pragma once

#include <map>
#include <optional>

#include "protocol/hosts/roster.h"

namespace tenure {

// Hears from hosts whether they reach the disk in one place, which takes two renewals.
class Canvass {
 public:
  // A host is waited for until it has been silent for `patience`, or has had its verdict.
  Canvass(Disks& disks, Roster& roster, size_t place, Duration patience = Duration::max())
      : disks_(disks), roster_(roster), place_(place), patience_(patience) {}

  // Names one of the hosts that does, if any.
  Task<std::optional<std::string>> ask(std::vector<HostId> ids);
  // Names one that has yet to answer.
  std::string awaited() const;

 private:
  bool has_answered(HostId id);
  bool has_ended(HostId id) const { return !roster_.in_use(id) || roster_.record(id).left; }
  std::string name_of(HostId id) const;

  Disks& disks_;
  Roster& roster_;
  const size_t place_;
  const Duration patience_;
  std::vector<HostId> awaited_;
  std::map<HostId, Stamp> first_seen_;
};

}  // namespace tenure
