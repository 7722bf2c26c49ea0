#include "protocol/core/steps.h"

#include "base/backoff.h"
#include "protocol/roster/record_proof.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/witnesses.h"

namespace tenure {
namespace {

constexpr Duration kSpreadPerId = 2ms;
constexpr Duration kLongestRest = 1min;

// `renewed_on` are the disks that have just taken a pulse of this host's.
bool may_adopt(const Disks& disks, DiskSet renewed_on, const Step& next) {
  Scheduler& scheduler = disks.scheduler();
  const Step& own = disks.step();
  const size_t formatted = disks.cluster().disks;
  if (!next.fits(formatted)) return false;
  // A host that skipped a notch would audit without a disk on which a peer still counts, or count
  // on one that a peer's audits still leave out.
  if (!next.is_within_a_notch_of(own, formatted) &&
      scheduler.defends("a-member-moves-by-one-notch"))
    return false;
  // A disk goes out only under the leader whose round put it on standby. An earlier leader's round
  // may have ended before this host joined, and says nothing of the hosts that have run since.
  if ((next.out & ~own.out).any() && next.term != own.term &&
      scheduler.defends("a-disk-goes-out-within-a-term"))
    return false;
  // A host that would be left with no majority must not adopt the step, or it would be reset. It
  // carries on as it was, so the round never ends, and the leader takes the step back.
  DiskSet reached = renewed_on & disks.taking_writes() & ~disks.disowned();
  const bool gains_a_voter = next.is_joint() && !own.is_joint() && !next.leaving;
  // Its ballots would wait for a new disk that it does not trust yet.
  if (gains_a_voter) reached &= disks.trusted() | ~next.moving;
  return (!gains_a_voter && (next.not_voting() & ~own.not_voting()).none()) ||
         is_majority_of(next.voting(formatted), reached) ||
         !scheduler.defends("a-step-needs-a-majority");
}

// On slow disks a pulse is the newest only until it is answered, and the slowest disk may never
// have the newest. So any pulse counts that a disk takes from now on.
Task<Step> await_next_step(Disks& disks, Board& board, const Membership& member) {
  Scheduler& scheduler = disks.scheduler();
  const Step& heard = board.marks().step;
  co_await board.heard_a_step().until([&] { return heard.follows(disks.step()); });
  const Pulses& pulses = member.pulses();
  for (;;) {
    uint64_t last = 0;
    for (const auto& disk : pulses.progress().disks) last = std::max(last, disk.acknowledged());
    const auto may = [&] {
      const DiskSet admitted = disks.where([&](size_t d) { return disks[d].admitted(); });
      const DiskSet since = pulses.with_a_pulse_after(last) & admitted;
      const bool counts = scheduler.defends("any-new-pulse-shows-a-path");
      return may_adopt(disks, pulses.holders() | (counts ? since : 0), heard);
    };
    if (co_await disks.changed().until(may, scheduler.now() + disks.timers().fence / 2))
      co_return heard;
  }
}

// Looks for hosts that still count on a disk which is out: see Promises. Each side writes before it
// reads, so one sees the other:
//
//     A host that joins at the old step closes its door,    and then reads the records.
//     This host has written its record,                     and then reads the doors.
//
// Most disputes only come from a record that this host has not read since the round. It reads again
// for as long as there is one, which ends those too.
Task<> look_for_disputes(Disks& disks, Roster& roster, bool is_first) {
  Scheduler& scheduler = disks.scheduler();
  Backoff backoff(scheduler, disks.timers().renew, kLongestRest);
  for (bool must_look = is_first;; must_look = false) {
    co_await disks.changed().until([&] { return must_look || disks.disputed().any(); });
    co_await scheduler.sleep(scheduler.random_up_to(kSpreadPerId * roster.live_ids().size()));
    co_await roster.read(survey_of(disks.layout()), {From::kMajority, Lane::kHint});
    disks.rule_out_a_fork();
    co_await scheduler.sleep(backoff.next());
  }
}

bool holds_out(const Roster& roster, const Step& step, HostId id) {
  if (const std::optional<Step> claimants = roster.promises().claimants_step(id);
      claimants && *claimants != step)
    return true;
  if (roster.strays().may_run(id)) return true;
  if (!may_run(roster, id)) return false;
  const Pulse& pulse = roster.pulse(id);
  return pulse.step != step || !pulse.acknowledges ||
         pulse.stamp.incarnation() != roster.incarnation(id);
}

Task<std::vector<HostId>> survey_holdouts(Disks& disks, Roster& roster, const Step& step) {
  const Layout& layout = disks.layout();
  const Reading survey = co_await roster.read(survey_of(layout), From::kMajority);
  if (const std::optional<HostId> id = co_await find_unknown_record(disks, roster, survey))
    co_return std::vector{*id};
  std::vector<HostId> ids = roster.ids();
  std::erase_if(ids, [&](HostId id) { return !holds_out(roster, step, id); });
  Ranges rings;
  if (!ids.empty()) co_await roster.read(add_rings(rings, layout, ids), From::kMajority);

  // A bad door may hide a claimant that missed the step, until it has a record or has been reset.
  const bool claims_have_ended =
      survey.started() > disks.stepped_at() + 2 * disks.claim_span().fence_with_drift();
  ids = roster.ids();
  std::erase_if(ids, [&](HostId id) {
    return !holds_out(roster, step, id) && (claims_have_ended || survey.proves(layout.doors(id)));
  });
  co_return ids;
}

}  // namespace

Task<> follow_steps(Disks& disks, Roster& roster, Membership& member,
                    std::function<void()> on_step) {
  for (bool is_first = true;; is_first = false) {
    Tasks chores;
    on_step();
    if (disks.step().is_taken()) chores.spawn(member.acknowledge_step());
    if (disks.step().out.none()) disks.rule_out_a_fork();
    if (disks.step().out.any()) chores.spawn(look_for_disputes(disks, roster, is_first));
    const Step next = co_await await_next_step(disks, roster.board(), member);
    chores.cancel();
    disks.scheduler().reached("steps: a member adopted one");
    member.adopt(next);
  }
}

// One survey is not enough, as the marks may have lost the step:
//
//     The survey finds J's door open.
//     J closes it, and reads the marks and H's record. Neither has the step, so J joins without it.
//     H acknowledges, and the survey finds no holdout.
//
// So the survey that counts begins once an earlier one has shown every host with the step. A joiner
// that closes its door after that learns of it from any record.
Task<std::vector<HostId>> read_holdouts(Disks& disks, Roster& roster, Step step) {
  const std::vector<HostId> ids = co_await survey_holdouts(disks, roster, step);
  co_return ids.empty() ? co_await survey_holdouts(disks, roster, step) : ids;
}

}  // namespace tenure
