#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/api.h"
#include "protocol/hosts/membership.h"
#include "protocol/hosts/vigil.h"

namespace tenure {

// How hosts agree on who holds a lease. Calls for one lease never overlap.
class Ballots {
 public:
  struct Outcome {
    enum class Kind {
      kWon,
      kHeld,       // By `holder`, which is not known to be dead.
      kContended,  // A rival's ballot got in the way.
      kUndrained,  // `holder` is dead, but its writes may still land on `undrained`.
      kFull,
    };

    Kind kind = Kind::kContended;
    Generation generation = 0;
    Holder holder;
    DiskSet undrained;
  };

  virtual ~Ballots() = default;

  // Unless it wins, close() must follow before long, also if it is cancelled.
  virtual Task<Outcome> attempt(const std::string& lease, DiskSet image_disks) = 0;
  // Returns when another attempt might go better.
  virtual Task<> back_off(const std::string& lease, const Outcome& outcome) = 0;
  // Gives up the lease, or any chance of it. Returns once other hosts can see that.
  virtual Task<> close(const std::string& lease) = 0;

  virtual Task<LeaseStatus> look_up(const std::string& lease) = 0;
};

std::unique_ptr<Ballots> make_ballots(Disks& disks, Roster& roster, Vigil& vigil,
                                      Membership& member);

}  // namespace tenure
