#include "protocol/trust/crowd.h"

#include "protocol/io/knock.h"

#include "base/backoff.h"
#include "protocol/roster/hearing.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kTimeToConnect = 3s;
// An audit reads 2 KiB for each ID. At most one knock stands in 2.7 times this wait, so all the
// audits together read under 100 MiB/s.
constexpr Duration kKnockPerId = 8us;
// An *overview* is a read of the table from one disk, which is an eighth of what an audit reads.
constexpr Duration kOverviewPerId = 1ms;
constexpr Duration kFirstRest = 100ms;
constexpr int kRenewalsForAVoucher = 8;

}  // namespace

Crowd::Crowd(Disks& disks, Roster& roster, Recovery& recovery, std::optional<HostId> wanted_id)
    : disks_(disks), roster_(roster), recovery_(recovery) {
  if (disks.puts_off_audit()) tasks_.spawn(run(wanted_id));
}

Task<> Crowd::run(std::optional<HostId> wanted_id) {
  const auto all_answer = [this] { return disks_.is_everything(disks_.answering()); };
  co_await disks_.changed().until(all_answer, scheduler_.now() + kTimeToConnect);
  if (!co_await is_alone() && (all_answer() || co_await disks_.outwait_a_late_disk())) {
    co_await roster_.read(disks_.layout().marks_and_head(), From::kMajority);
    const HostId any = 1 + scheduler_.random() % roster_.size();
    const HostId id = std::clamp<HostId>(wanted_id.value_or(any), 1, roster_.size());
    if (co_await read_group(disks_.layout().group_of(id))) {
      scheduler_.reached("crowd: put off its audit");
      scheduler_.log(
          LogLevel::kInfo,
          "other hosts are starting too, so this one joins before it compares the disks");
      tasks_.spawn(take_overview());
      co_await await_turn_to_audit();
    }
  }
  disks_.put_off_audit(false);
  // In a slow boot, an early host has seen few of the others. It would take itself for one of a few
  // survivors, and watch every ID for deaths. So it reads the table again a little later.
  co_await roster_.changed().until([this] { return roster_.board().has_joined(); });
  const Duration third = disks_.timers().expiry / 3;
  co_await scheduler_.sleep(3 * third / 2 + scheduler_.random_up_to(third));
  if (2 * roster_.live_ids().size() < roster_.size())
    co_await roster_.read(disks_.layout().table(), {From::kOne, Lane::kHint});
}

// A disk that is slow to tell is probably crowded.
Task<bool> Crowd::is_alone() {
  if (!scheduler_.defends("a-crowd-puts-off-audits")) co_return true;
  co_return co_await with_deadline(scheduler_, scheduler_.now() + kPatience,
                                   knock(disks_, kKnockPerId * roster_.size())) == true;
}

Task<bool> Crowd::read_group(uint32_t group) {
  const Layout& layout = disks_.layout();
  const std::vector<HostId> ids = ids_in_group(layout, group);
  Ranges ranges = survey_of_group(layout, group);
  // Both of the slots that pulses take turns in, to notice a snapshot.
  co_await roster_.read(add_rings(ranges, layout, ids, 2), From::kMajority);
  // A host whose group is empty must read the whole table, below. In a new fleet that would be
  // every host. So those of later groups wait and look again, and by then a few of each have
  // joined.
  if (roster_.live_ids().empty() && disks_.puts_off_audit() && group != 0) {
    const Duration spread = kOverviewPerId * roster_.size() / 2;
    co_await scheduler_.sleep(spread / 4 + scheduler_.random_up_to(spread));
    co_await roster_.read(ranges, From::kMajority);
  }
  // An empty group is no empty cluster. If any host runs, this one must set its generation clock
  // from that host's, and can end its probation on that host's word.
  if (roster_.live_ids().empty() && disks_.puts_off_audit() &&
      scheduler_.defends("an-empty-group-is-no-empty-cluster")) {
    co_await roster_.read(layout.table(), From::kMajority);
    std::vector<HostId> some = roster_.live_ids();
    some.resize(std::min<size_t>(some.size(), first_auditors(layout)));
    Ranges rings;
    if (!some.empty()) co_await roster_.read(add_rings(rings, layout, some, 2), From::kMajority);
  }
  co_await roster_.divergence().settle();
  if (!co_await disks_.outwait_a_late_disk()) co_return false;
  if (roster_.live_ids().empty()) recovery_.note_roster_filled();
  group_ = ids;
  disks_.changed().notify();
  co_return true;
}

// Most of the crowd has joined by then.
Task<> Crowd::take_overview() {
  owes_an_overview_ = true;
  const Duration spread = kOverviewPerId * roster_.size();
  co_await roster_.changed().until([this] { return roster_.board().has_joined(); },
                                   scheduler_.now() + spread);
  co_await scheduler_.sleep(spread / 4 + scheduler_.random_up_to(spread));
  co_await roster_.read(disks_.layout().table(), {From::kOne, Lane::kHint});
  owes_an_overview_ = false;
  recovery_.note_roster_filled();
}

Task<> Crowd::await_overview() {
  co_await disks_.changed().until([this] { return !owes_an_overview_; });
}

Task<> Crowd::await_turn_to_audit() {
  const auto is_turn = [this] {
    const HostId id = recovery_.own_id();
    return !disks_.may_do_without_audit() || (id != 0 && id <= first_auditors(disks_.layout())) ||
           (disks_.is_everything(disks_.trusted()) && !owes_an_overview_);
  };
  const Duration all_knock = kKnockPerId * roster_.size() * roster_.size();
  Time deadline = scheduler_.now() + kRenewalsForAVoucher * disks_.timers().renew +
                  scheduler_.random_up_to(std::min(all_knock, disks_.timers().fence / 2));
  for (Backoff backoff(scheduler_, kFirstRest, kFirstRest + all_knock);;) {
    const Time wake = scheduler_.now() + scheduler_.random_up_to(2 * backoff.next());
    // After a power loss, nobody can join and vouch until then.
    if (recovery_.probation().forbids_a_claim()) deadline += wake - scheduler_.now();
    if (co_await disks_.changed().until(is_turn, std::min(wake, deadline))) co_return;
    // The first auditors need every disk too.
    const Time waited_from = scheduler_.now();
    if (!co_await disks_.outwait_a_late_disk()) co_return;
    deadline += scheduler_.now() - waited_from;
    if (wake >= deadline || co_await is_alone()) co_return;
  }
}

}  // namespace tenure
