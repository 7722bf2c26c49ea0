#include "protocol/core/departure.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr Duration kTimeToReadBack = 1s;
constexpr Duration kTimeToDisarm = 1s;

DiskSet writing(const Disks& disks) {
  return disks.where([&](size_t d) { return disks[d].is_writing(); });
}

// A short try must abort the writes too, and leave them time to fail.
Task<bool> let_go(Disks& disks, Time limit) {
  Scheduler& scheduler = disks.scheduler();
  const auto abort_halfway = [&]() -> Task<> {
    co_await scheduler.sleep((limit - scheduler.now()) / 2);
    for (const size_t place : places_in(writing(disks))) disks[place].abort();
  };
  Tasks aborting;
  if (limit < scheduler.now() + kTimeToDisarm && scheduler.defends("a-late-leave-disarms-in-time"))
    aborting.spawn(abort_halfway());
  co_await disks.let_go_of_writes();
  co_return true;
}

// Each try stops the renewals, so it may use up only half of the time that is left.
Task<> end_writes(Disks& disks, Roster& roster, Membership& member) {
  Scheduler& scheduler = disks.scheduler();
  roster.board().set_armed(false);
  for (;;) {
    member.withhold_from(disks.all());
    const Time now = scheduler.now();
    const Time limit = member.live() ? now + (member.expiry() - now) / 2 : kNever;
    if (co_await with_deadline(scheduler, limit, let_go(disks, limit))) co_return;
    DiskSet stuck = writing(disks);
    for (const size_t place : places_in(stuck)) {
      scheduler.log(LogLevel::kWarning,
                    "this host cannot leave until the kernel gives back a write to disk {}, and "
                    "renews on the other disks meanwhile",
                    place);
    }
    do {
      member.withhold_from(stuck);
      co_await scheduler.sleep(kLookEvery);
    } while ((stuck &= writing(disks)).any());
  }
}

Task<bool> sign_off(Disks& disks, Membership& member, const Probation& probation) {
  // On restored disks, this host's record may be all that makes a newcomer wait for the others.
  Scheduler& scheduler = disks.scheduler();
  const auto doubts = [&] {
    return probation.suspects_a_restore() && scheduler.defends("no-sign-off-on-restored-disks");
  };
  const Duration patience = kTimeToReadBack + 2 * disks.latency();
  co_await disks.changed().until(std::not_fn(doubts), scheduler.now() + patience);
  // By now it has read its last pulse back. Copies that have that show every host that votes.
  const auto must_not = [&, has_looked = doubts()] {
    return doubts() && (!has_looked || probation.may_hide_hosts());
  };
  if (!must_not()) co_await unless(disks.changed(), must_not, member.sign_off());
  co_return true;
}

}  // namespace

Task<> sign_off_and_end_writes(Disks& disks, Roster& roster, Membership& member,
                               const Probation& probation) {
  // A host that has said that it left cannot resume after a crash, so a known wait comes first.
  if ((writing(disks) & ~disks.answering()).any()) {
    co_await end_writes(disks, roster, member);
    member.withhold_from({});
  }
  // Without that word the host only looks dead, which is better than a reset.
  const bool hurries = disks.scheduler().defends("a-late-leave-disarms-in-time");
  co_await with_deadline(disks.scheduler(), hurries ? member.expiry() - kTimeToDisarm : kNever,
                         sign_off(disks, member, probation));
  co_await end_writes(disks, roster, member);
}

}  // namespace tenure
