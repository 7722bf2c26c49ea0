#pragma once

// A repair asks the hosts, on the board, which disks they cannot use, and they answer in their
// pulses. What a host said before it was asked may have ceased to be true, and a host that has hung
// or died cannot take it back.

#include "protocol/io/pulses.h"
#include "protocol/roster/roster.h"

namespace tenure {

class Summons {
 public:
  Summons(Disks& disks, Roster& roster, size_t place = 0);

  // Any other host's write of the marks can wipe it out, so call this until all have answered.
  void post();
  // The pulses that the host has written since the first post, each with the disk that it is on.
  std::vector<std::pair<size_t, Pulse>> answers(const Reading& rings, HostId id) const;
  // Whether that host's ring says that it has found the disk unusable since the first post.
  bool is_answered(const Reading& rings, HostId id) const;

 private:
  Disks& disks_;
  Roster& roster_;
  const size_t place_;
  const Generation number_;
};

Task<> answer_summonses(Disks& disks, Roster& roster, Pulses& pulses);

}  // namespace tenure
