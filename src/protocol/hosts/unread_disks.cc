#include "protocol/hosts/unread_disks.h"

#include "base/backoff.h"
#include "base/in_quotes.h"
#include "protocol/hosts/rings.h"

namespace tenure {
namespace {

constexpr int kLooksPerRenewal = 8;

// Whatever a disk had lost when it was trusted blind, it had lost by then.
Time latest_loss(const Disks& disks) {
  return disks.blind_since() - disks.timers().time_to_settle();
}

// This host's clock lags a running peer's by less than the expiry.
DiskSet compared_by_peers(const Disks& disks, Roster& roster) {
  const Generation since = roster.clock().at(latest_loss(disks) + disks.timers().expiry);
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
    const bool runs = roster.silence(id, disks.scheduler().now()) < disks.timers().fence;
    if (runs && (roster.pulse(id).heard & wanted).any())
      return "host " + in_quotes(roster.record(id).host_name);
  }
  return std::nullopt;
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
  Backoff backoff(scheduler, disks.timers().renew / kLooksPerRenewal, disks.timers().renew);
  for (bool warned = false; disks.blind_since() != kLongAgo;) {
    if (last.rings < latest_loss(disks) + disks.timers().expiry || warned) {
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
    const Reading survey = co_await roster.read(layout.survey(), ReadOptions::patiently());
    last.survey = survey.started();
    last.surveyed = survey.answered();
  }
}

}  // namespace tenure
