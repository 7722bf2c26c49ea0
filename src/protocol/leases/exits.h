#pragma once

#include "protocol/hosts/vigil.h"
#include "protocol/leases/areas.h"
#include "protocol/leases/bid.h"

namespace tenure {

// Waits for another host to get out of a bid's way.
class Exits {
 public:
  Exits(Scheduler& scheduler, Roster& roster, Areas& areas, Vigil& vigil)
      : scheduler_(scheduler), roster_(roster), areas_(areas), vigil_(vigil) {}

  // Returns true once the other host is dead, or no longer stands in the way as it did.
  Task<bool> await(const Bid& bid, Outcome other, Vigil::Pace pace, Time deadline);
  // Whether the record that the roster holds now shows that. Notes in `other` that it was seen.
  Task<bool> has_left(const Bid& bid, Outcome& other);
  // False if its filter shows it, which needs no read.
  bool may_stand(const Bid& bid, const Outcome& other) const;

 private:
  Scheduler& scheduler_;
  Roster& roster_;
  Areas& areas_;
  Vigil& vigil_;
};

}  // namespace tenure
