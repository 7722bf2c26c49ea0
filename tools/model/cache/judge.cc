#include "model/cache/judge.h"

#include <algorithm>

namespace tenure::model::cache {

void Judge::grant(int incarnation, const Grant& grant, Time now) {
  Lease& lease = leases_[grant.name];
  for (const Holder& holder : lease.holders) require(holder.shared && grant.shared, "two holders");
  const Past past = grant.shared ? lease.writers : lease.everybody;
  require(grant.generation > past.generation, "a generation did not rise");
  require(now >= past.drained, "a dead holder's write could still land");
  require(grant.presents == 0 || grant.presents == past.generation, "an old offer was taken");

  lease.holders.push_back({incarnation, grant.shared});
  lease.everybody.generation = std::max(lease.everybody.generation, grant.generation);
  if (!grant.shared) lease.writers.generation = grant.generation;
}

void Judge::release(int incarnation, int name) {
  std::erase_if(leases_[name].holders,
                [&](const Holder& holder) { return holder.incarnation == incarnation; });
}

void Judge::reset(int incarnation, Time drained) {
  for (int name = 0; name < kNames; ++name) {
    Lease& lease = leases_[name];
    for (const Holder& holder : lease.holders) {
      if (holder.incarnation != incarnation) continue;
      lease.everybody.drained = std::max(lease.everybody.drained, drained);
      if (!holder.shared) lease.writers.drained = std::max(lease.writers.drained, drained);
    }
    release(incarnation, name);
  }
}

void Judge::require(bool holds, std::string_view otherwise) {
  if (!holds && breach_.empty()) breach_ = otherwise;
}

}  // namespace tenure::model::cache
