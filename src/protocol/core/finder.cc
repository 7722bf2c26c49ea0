#include "protocol/core/finder.h"

#include "protocol/core/record_proof.h"

namespace tenure {

Task<Sight> Finder::find(Sought) { return finds_.next(); }

Task<Sight> Finder::glance(Sought, Lane lane) {
  const auto work = [this, lane] { return glance_at_table(lane); };
  return glances_.try_emplace(lane, disks_.scheduler(), work).first->second.next();
}

Task<Sight> Finder::read_table() {
  co_return Sight{.read_at = co_await prove_records(disks_, roster_, disks_.layout().table())};
}

Task<Sight> Finder::glance_at_table(Lane lane) {
  co_await roster_.read(disks_.layout().table(), {From::kOne, lane});
  co_return Sight();
}

}  // namespace tenure
