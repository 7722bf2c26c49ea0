#include "protocol/trust/unread_disks.h"

#include "base/backoff.h"
#include "base/in_quotes.h"
#include "protocol/roster/rings.h"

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
    const DiskSet unread = disks.in_use() & ~read & ~compared_by_peers(disks, roster);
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

}  // namespace tenure
