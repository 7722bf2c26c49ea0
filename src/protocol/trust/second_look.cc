#include "protocol/trust/second_look.h"

#include <map>
#include <ranges>

#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kPatience = 500ms;

}  // namespace

Task<std::set<HostId>> find_saved_records(Disks& disks, Roster& roster, const Reading& audit) {
  Scheduler& scheduler = disks.scheduler();
  const Layout& layout = disks.layout();
  std::set<HostId> saved;
  std::map<HostId, Stamp> lacking;
  for (const HostId id : roster.live_ids()) {
    const Stamp stamp = roster.record(id).stamp;
    if (stamp.epoch == 0) continue;
    // These are settled now, as the next read may bring their newer records too.
    if (disks.is_majority(audit.at_least(layout.record(id), stamp))) {
      saved.insert(id);
    } else {
      lacking.emplace(id, stamp);
    }
  }
  if (lacking.empty() || !disks.is_majority(disks.trusted() & disks.answering() & ~disks.slow()) ||
      !scheduler.defends("an-audit-looks-twice"))
    co_return saved;

  scheduler.reached("recovery: looked again at what a majority lacked");
  const auto keys = std::views::keys(lacking);
  Ranges records;
  add_records(records, layout, std::vector(keys.begin(), keys.end()));
  const std::optional<Reading> again = co_await with_deadline(
      scheduler, scheduler.now() + kPatience, roster.read(records, From::kMajority));
  if (!again) co_return saved;
  for (const auto& [id, stamp] : lacking) {
    if (disks.is_majority(again->at_least(layout.record(id), stamp)) ||
        !scheduler.defends("a-second-look-needs-a-majority"))
      saved.insert(id);
  }
  co_return saved;
}

}  // namespace tenure
