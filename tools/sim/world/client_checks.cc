// What the clients demand of their answers.

#include "sim/world/clients.h"

namespace tenure::sim {
namespace {

// For the attempt that is under way as a wait ends.
constexpr Duration kLastAttempt = 15s;
// After a slow answer, a host may let its requests rest for a takeover.
constexpr Duration kHoldsBackFor = 30s;

}  // namespace

// A wait begins at the daemon's first look at its clock after it has the request. It is blamed only
// for a time in which it ran. Slow disks, or a probation, give it twice as long and no more. If it
// dies, the next gets the request again.
void Clients::expect_answer(Call call, Instant wait_ends, bool may_be_late) {
  Daemon& daemon = *daemon_;
  process_.after(wait_ends - context_.now(), [this, call, may_be_late, &daemon] {
    if (!pending_.contains(call)) return;
    const auto time_lost = [this, &daemon] {
      return daemon.process().time_lost() + process_.time_lost();
    };
    process_.after(kLastAttempt, [=, this, &daemon, began = context_.now(), lost = time_lost(),
                                  ran = daemon.process().running(),
                                  was_new = daemon.process().alive() &&
                                            (daemon.node().vitals().on_probation || !daemon.id())] {
      const auto pending = pending_.find(call);
      if (pending == pending_.end() || !daemon.process().alive()) return;
      if (!ran || time_lost() != lost) return expect_answer(call, daemon.process().now());
      // A host that has just joined may wait out two renewals.
      bool excused = was_new && 3 * daemon.node().vitals().timers.renew >= kLastAttempt;
      // A disk that holds some requests back is slow, though it has yet to answer them.
      for (DiskNumber disk = 0; disk < arrays_.size(); ++disk) {
        excused = excused || daemon.connection(disk).last_slow_answer() > began - kHoldsBackFor ||
                  arrays_[disk].holds_sectors(name_.host);
      }
      if (excused && may_be_late) return expect_answer(call, daemon.process().now(), false);
      context_.fail("host {} has not answered a request for {}, {} s after its wait ended",
                    name_.host, pending->second.ask.lease,
                    to_seconds(kLastAttempt) * (may_be_late ? 1 : 2));
    });
  });
}

void Clients::check_refusal(const Pending& pending, const AcquireResult& result) {
  using Outcome = AcquireResult::Outcome;
  if (result.outcome != Outcome::kBusy && result.outcome != Outcome::kTimeout) return;
  if (!result.holder || result.holder->shared) return;
  const auto released =
      context_.ledger.released.find({pending.ask.lease, result.holder->generation});
  if (released == context_.ledger.released.end() || released->second >= pending.asked) return;
  context_.fail("host {} is refused {} for generation {}, which had been released", name_.host,
                pending.ask.lease, result.holder->generation);
}

}  // namespace tenure::sim
