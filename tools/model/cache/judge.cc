#include "model/cache/judge.h"

#include <algorithm>

namespace tenure::model::cache {

void Judge::grant(const Grant& grant, Time now) {
  Lease& lease = leases_[grant.name];
  for (const Grant& holder : lease.holders) require(holder.shared && grant.shared, "two holders");
  const Past past = grant.shared ? lease.writers : lease.everybody;
  require(grant.generation > past.generation, "a generation did not rise");
  require(now >= past.drained, "a dead holder's write could still land");
  require(grant.presents == 0 || grant.presents == past.generation, "an old offer was taken");

  lease.holders.push_back(grant);
  lease.everybody.generation = std::max(lease.everybody.generation, grant.generation);
  if (grant.shared) return;
  lease.writers.generation = grant.generation;
  lease.last_writer = grant;
}

void Judge::release(int id, int name) {
  std::erase_if(leases_[name].holders, [&](const Grant& holder) { return holder.id == id; });
}

void Judge::reset(int id, Time drained) {
  for (int name = 0; name < kNames; ++name) {
    Lease& lease = leases_[name];
    for (const Grant& holder : lease.holders) {
      if (holder.id != id) continue;
      lease.everybody.drained = std::max(lease.everybody.drained, drained);
      if (!holder.shared) lease.writers.drained = std::max(lease.writers.drained, drained);
    }
    release(id, name);
  }
}

void Judge::require(bool holds, std::string_view otherwise) {
  if (!holds && breach_.empty()) breach_ = otherwise;
}

}  // namespace tenure::model::cache
