#pragma once

#include "protocol/core/roster.h"

namespace tenure {

// Finds out whether any other live host runs release 0.2.0, whose pulses say nothing of its reach.
class PeerReleases {
 public:
  PeerReleases(Disks& disks, Roster& roster, HostId own)
      : disks_(disks), roster_(roster), own_(own) {}

  // Whether a look that began at `time` or later has found none. If not, it looks again.
  bool all_newer_since(Time time);

 private:
  Task<> look();

  Disks& disks_;
  Roster& roster_;
  const HostId own_;
  Time all_newer_at_ = kLongAgo;
  bool looking_ = false;
  Tasks tasks_;
};

}  // namespace tenure
