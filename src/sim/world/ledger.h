#pragma once

#include <map>
#include <string>

#include "protocol/types.h"
#include "sim/world/timeline.h"

namespace tenure::sim {

class Conduct;

// Who last had each lease and host ID, as no host can know it.
struct Ledger {
  struct Lease {
    const Conduct* holder = nullptr;  // Null once released.
    Instant aborted = -1h;            // When a holder last died with its writes in flight.
  };

  std::map<std::string, Lease> leases;
  std::map<HostId, const Conduct*> ids;
};

}  // namespace tenure::sim
