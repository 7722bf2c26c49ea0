#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/types.h"
#include "sim/world/timeline.h"

namespace tenure::sim {

class Conduct;

// Who last had each lease and host ID, as no host can know it.
struct Ledger {
  struct Lease {
    const Conduct* holder = nullptr;  // Null once released.
    Instant aborted = -1h;            // When a holder last died with its writes in flight.
    Generation generation = 0;        // The last granted. The rest is about that one.
    bool offered = false;
    bool offer_returned = false;
    bool presented = false;
    bool taken = false;              // By a daemon that may have frozen before it could say so.
    const Conduct* giver = nullptr;  // Null once its client has closed the offer.
    std::vector<const Conduct*> presenters;
    bool presenter_died = false;  // Its daemon did, and has been restarted since.
    bool has_an_image = true;     // By its last holder's request.
  };
  struct Readers {
    std::vector<const Conduct*> hosts;  // Since the last writer.
    Instant aborted = -1h;
    std::set<Generation> generations;
  };
  // For the list of lost leases.
  struct Grant {
    uint32_t host = 0;
    uint32_t boot = 0;
    Instant settled = kForever;  // When it was made, unless it is a rescue.
    bool is_ending = false;      // Its release or its offer has begun.
    bool is_rescue = false;
    Instant ended = kForever;

    void settle(Instant now) { settled = std::min(settled, now); }
  };

  std::map<std::string, std::map<Generation, Grant>> grants;
  std::map<std::string, Lease> leases;
  std::map<std::string, Readers> readers;
  std::set<std::pair<std::string, Generation>> granted;  // By a daemon, told or not.
  // When each release returned.
  std::map<std::pair<std::string, Generation>, Instant> released;
  // The part of each term's value that does not change, as it was first granted or seen.
  std::map<std::pair<std::string, Generation>, std::string> values;
  std::map<HostId, const Conduct*> ids;
  // A disk has lost writes, so a host may be unable to tell whether an offer was taken.
  bool doubts_disks = false;
};

}  // namespace tenure::sim
