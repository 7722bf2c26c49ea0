#pragma once

// A verdict must say how high a generation its host's record may hide. Where that record is bad,
// the area beside it can tell instead, as every claim and every generation is written there too.

#include "protocol/roster/roster.h"

namespace tenure {

struct LastClaims {
  DiskSet told;  // The disks on which the area was read to its end.
  // Above every generation there, or 0 if the roster's record covers them all.
  Generation highest = 0;
};

// For a host that has been reset.
Task<LastClaims> read_last_claims(Disks& disks, Roster& roster, HostId id, DiskSet wanted);

}  // namespace tenure
