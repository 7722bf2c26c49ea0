#include "protocol/trust/unread_disks.h"

#include "base/backoff.h"
#include "base/in_quotes.h"
#include "protocol/core/rings.h"

namespace tenure {
namespace {

constexpr int kLooksPerRenewal = 8;
// It is even, so that an ID's doors are read together.
constexpr uint32_t kSectorsPerBlock = 512;

// Whatever a disk had lost when it was trusted blind, it had lost by then.
Time latest_loss(const Disks& disks) {
  return disks.blind_since() - disks.claim_span().fence_with_drift() - disks.timers().drain;
}

// This host's clock lags a running peer's by less than the expiry.
DiskSet compared_by_peers(const Disks& disks, Roster& roster) {
  const Generation since = roster.clock().at(latest_loss(disks) + disks.longest_span().expiry);
  DiskSet compared;
  for (const HostId id : roster.live_ids()) {
    const Pulse::Comparison& comparison = roster.pulse(id).comparison;
    if (comparison.began >= since) compared |= comparison.disks;
  }
  return compared;
}

// Who reaches one of those disks, if anybody does.
std::optional<std::string> who_reaches(const Disks& disks, const Roster& roster, DiskSet wanted) {
  if ((heard_disks(disks) & wanted).any()) return "this host";
  for (const HostId id : roster.live_ids()) {
    const bool runs = roster.silence(id, disks.scheduler().now()) < roster.span(id).fence;
    if (runs && (roster.pulse(id).heard & wanted).any())
      return "host " + in_quotes(roster.record(id).host_name);
  }
  return std::nullopt;
}

// A connection that broke lately, or a daemon that is new, may be back in a moment. But nothing can
// be read on a disk that answers with the wrong label.
DiskSet reached_by_anybody(const Disks& disks, const Roster& roster) {
  DiskSet reached = heard_disks(disks);
  for (const HostId id : roster.live_ids()) {
    if (roster.silence(id, disks.scheduler().now()) >= roster.span(id).fence) continue;
    const Pulse& pulse = roster.pulse(id);
    const DiskSet answering = pulse.reach.value_or(Pulse::Reach()).answering;
    reached |= pulse.heard | ((pulse.lately_used | pulse.seen_on) & ~answering);
  }
  return disks.scheduler().defends("a-peers-disk-is-not-down") ? reached : heard_disks(disks);
}

// A dead host that lacked one of `used` made its claims on the others, and if one of those has
// forgotten its last, nothing here shows it. Returns the disks on which it may still have writes.
DiskSet owed_to_unseen_claims(const Disks& disks, const Roster& roster, DiskSet used) {
  DiskSet owed;
  for (const HostId id : roster.ids()) {
    const std::optional<Pulse::Reach>& reach = roster.pulse(id).reach;
    const bool runs =
        roster.in_use(id) && roster.silence(id, disks.scheduler().now()) < roster.span(id).fence;
    if (!runs && !roster.record(id).left && reach && !disks.is_majority(reach->in_use & used))
      owed |= roster.pulse(id).heard & ~roster.drained(id);
  }
  return disks.scheduler().defends("a-missing-disk-drains-for-its-dependants") ? owed : DiskSet();
}

// A slow disk's window is small for the sake of renewals, and the survey would take a hundred round
// trips. That is needless if every running host can renew without those disks. One that needs them
// renews seldom, so a host counts unless its whole span had passed when the rings were read.
DiskSet needed_by_nobody(const Disks& disks, const Roster& roster, DiskSet wanted,
                         Time rings_read) {
  const DiskSet slow = wanted & disks.answering() & ~disks.keeping_up();
  DiskSet others = disks.answering() & ~slow;
  for (const HostId id : roster.live_ids()) {
    const std::optional<Pulse::Reach>& reach = roster.pulse(id).reach;
    if (reach && roster.silence(id, rings_read) < roster.span(id).fence) others &= reach->in_use;
  }
  return disks.is_majority(others) ? slow : DiskSet();
}

// A read of the survey, block by block.
struct Pass {
  Time began = kLongAgo;
  DiskSet answered;  // For every block so far.
  Range rest{0, 0};
  HostId open_ids = 0;
};

// Stops at the end, or before a block that none of `wanted` gives.
Task<> read_on(Disks& disks, Roster& roster, Pass& pass, DiskSet wanted, Time rings_read) {
  while (pass.rest.count > 0) {
    ReadOptions options = ReadOptions::patiently();
    options.unpaced = needed_by_nobody(disks, roster, wanted, rings_read);
    Range rest = pass.rest;
    const Reading block = co_await roster.read(rest.take(kSectorsPerBlock), options);
    if ((pass.answered & block.answered() & wanted).none()) break;
    pass.answered &= block.answered();
    // The doors of IDs that are not open may lie between the others and the table.
    const Range table = disks.layout().table();
    pass.rest = rest.count == 0 && rest.first <= table.first ? table : rest;
  }
}

}  // namespace

// A lost request is given up after one fence time, and the next then has an expiry.
DiskSet heard_disks(const Disks& disks) {
  const Time since = disks.scheduler().now() - disks.timers().fence - disks.timers().expiry;
  return disks.usable() & disks.where([&](size_t d) { return disks[d].last_answer() > since; });
}

Task<> await_unread_disks(Disks& disks, Roster& roster, LastReads last) {
  Scheduler& scheduler = disks.scheduler();
  const Layout& layout = disks.layout();
  Backoff backoff(scheduler, disks.timers().refresh() / kLooksPerRenewal, disks.timers().refresh());
  Pass pass;
  for (bool warned = false; disks.blind_since() != kLongAgo;) {
    if (last.rings < latest_loss(disks) + disks.longest_span().expiry || warned) {
      Ranges ranges;
      const std::vector<HostId> ids = roster.live_ids();
      add_rings(ranges.add(layout.board()), layout, ids);
      last.rings = (co_await roster.read(ranges, From::kAll)).started();
      if (disks.blind_since() == kLongAgo) break;
    }
    const DiskSet read = last.survey >= latest_loss(disks) ? last.surveyed : DiskSet();
    const DiskSet unread = disks.all() & ~read & ~compared_by_peers(disks, roster);
    const std::optional<std::string> who = who_reaches(disks, roster, unread);
    if (!who) {
      // The posts had landed before the pulse that tells of them was sent.
      co_await roster.read(layout.board(), From::kAll);
      break;
    }
    scheduler.reached("join: waited for a disk to be compared");
    if (!std::exchange(warned, true)) {
      scheduler.log(LogLevel::kWarning,
                    "waiting: {} reaches a disk that has yet to be compared with the others. If "
                    "this lasts, mend that array and its paths, or take it offline",
                    *who);
    }
    co_await scheduler.sleep(backoff.next());
    if ((unread & disks.answering()).none()) continue;
    if (pass.rest.count == 0 || (pass.answered & unread & disks.answering()).none())
      pass = {scheduler.now(), disks.all(), *survey_of(layout).begin(), roster.size()};
    co_await read_on(disks, roster, pass, unread, last.rings);
    if (pass.rest.count > 0 || pass.open_ids < roster.size()) continue;
    last.survey = pass.began;
    last.surveyed = pass.answered;
  }
}

Task<DiskSet> await_disks_down_for_everyone(Disks& disks, Roster& roster, LastReads last) {
  Scheduler& scheduler = disks.scheduler();
  const Layout& layout = disks.layout();
  const auto are_down = [&](DiskSet some) {
    return some.any() && (some & reached_by_anybody(disks, roster)).none();
  };
  const auto read = [&] {
    return last.surveyed &
           disks.where([&](size_t d) { return disks[d].session_opened() <= last.survey; });
  };
  for (;; co_await scheduler.sleep(disks.timers().refresh() / kLooksPerRenewal)) {
    // A probation that began with the blind wait ends at about the same time.
    co_await disks.changed().until([&] { return disks.is_majority(disks.trusted()); });
    if (disks.blind_since() == kLongAgo) co_return DiskSet();
    const DiskSet used = disks.answering() & disks.trusted();
    const DiskSet rest = disks.all() & ~used;
    if (!disks.is_majority(used) || !are_down(rest)) continue;
    if ((used & ~read()).any()) {
      const Reading survey = co_await roster.read(survey_of(layout), ReadOptions::patiently());
      last = {survey.started(), survey.answered()};
    }
    if (last.rings < scheduler.now() - disks.timers().refresh()) {
      Ranges rings;
      const std::vector<HostId> ids = roster.live_ids();
      last.rings = (co_await roster.read(add_rings(rings, layout, ids), From::kAll)).started();
    }
    if ((used & ~read()).none() && are_down(rest)) {
      scheduler.reached("recovery: found a disk down for everyone");
      co_return rest & ~owed_to_unseen_claims(disks, roster, used);
    }
  }
}

}  // namespace tenure
