#include "sim/world/lost_audit.h"

namespace tenure::sim {
namespace {

// Empty if it may be listed.
std::string objection_to(World& world, Instant asked, const LostLease& lease) {
  const auto& grants = world.context().ledger.grants[lease.name];
  for (auto later = grants.upper_bound(lease.generation); later != grants.end(); ++later) {
    if (later->second.settled < asked) return fmt::format("generation {} followed", later->first);
  }
  const auto found = grants.find(lease.generation);
  // A rescue can end before its grant.
  if (found == grants.end()) return lease.tries > 0 ? "" : "that was never granted";
  const Ledger::Grant& grant = found->second;
  if (grant.settled >= asked && lease.tries > 0) return "";
  if (grant.ended < asked) return "it had been released or offered";
  const Boot* boot = world.boot(grant.host);
  return boot != nullptr && boot->number() == grant.boot ? "its host runs" : "";
}

}  // namespace

void list_lost(World& world, Boot& boot, std::function<void(const Answered<LostList>&)> done) {
  const auto judge = [&world, host = boot.host(), asked = world.now(),
                      done = std::move(done)](const Answered<LostList>& list) {
    for (const LostLease& lease : list.value_or(LostList()).leases) {
      world.context().reach("sim: a lease is listed as lost");
      if (const std::string wrong = objection_to(world, asked, lease); !wrong.empty()) {
        world.context().fail("host {} lists {} as lost at generation {}, but {}", host, lease.name,
                             lease.generation, wrong);
      }
    }
    done(list);
  };
  boot.clients().call_lost<LostList>([](LostCalls& calls, auto answer) { calls.list({}, answer); },
                                     judge);
}

}  // namespace tenure::sim
