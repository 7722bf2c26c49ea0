#include "protocol/trust/check_ins.h"

#include <algorithm>
#include <map>

#include "protocol/core/rings.h"

namespace tenure {
namespace {

// Hosts that stay silent for this long after two renewals were due have lost their disks, or died.
constexpr Duration kLateRenewal = 3s;
constexpr int kLooksPerRenewal = 4;
// So many hosts are polled. The rest are read again only when those have checked in.
constexpr size_t kMostPolled = 8;

// The first new pulse may be a copy of one that was made before the loss. The next is made only
// once a majority has that one.
constexpr int kRisesNeeded = 2;

class CheckIns {
 public:
  CheckIns(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // Returns whether none had a verdict instead, nor has one whose drain is still to come.
  Task<bool> await_all() {
    const Layout& layout = disks_.layout();
    while (!awaited().empty()) {
      co_await look_at(awaited());
      std::vector<HostId> polled = awaited();
      polled.resize(std::min(polled.size(), kMostPolled));
      while (!std::ranges::all_of(polled, [this](HostId id) { return is_done(id); })) {
        co_await disks_.scheduler().sleep(disks_.timers().slow_renew() / kLooksPerRenewal);
        co_await look_at(polled);
      }
      // A host that joined after the copy was taken shows once it has written its record again.
      co_await roster_.read(Ranges(layout.board()).add(layout.table()), From::kAll);
    }
    for (HostId id = 1; id <= roster_.size(); ++id) {
      const bool has_ended = roster_.record(id).stamp.epoch != 0 && !roster_.in_use(id);
      if (has_ended && !roster_.record(id).left && roster_.drained(id) != disks_.all())
        co_return false;
    }
    co_return std::ranges::all_of(seen_, [this](const auto& s) { return has_checked_in(s.first); });
  }

 private:
  struct Seen {
    Stamp pulse;
    int rises = 0;
  };

  bool has_checked_in(HostId id) const {
    return roster_.record(id).left || (seen_.contains(id) && seen_.at(id).rises >= kRisesNeeded);
  }
  bool is_done(HostId id) const { return has_checked_in(id) || !roster_.in_use(id); }

  std::vector<HostId> awaited() const {
    std::vector<HostId> ids;
    for (HostId id = 1; id <= roster_.size(); ++id) {
      if (!is_done(id)) ids.push_back(id);
    }
    return ids;
  }

  Task<> look_at(std::vector<HostId> ids) {
    const Layout& layout = disks_.layout();
    Ranges ranges;
    add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids);
    co_await roster_.read(ranges, From::kAll);
    for (const HostId id : ids) {
      const Stamp newest = roster_.pulse(id).stamp;
      Seen& seen = seen_.try_emplace(id, newest).first->second;
      if (std::exchange(seen.pulse, newest) != newest) ++seen.rises;
    }
  }

  Disks& disks_;
  Roster& roster_;
  std::map<HostId, Seen> seen_;
};

}  // namespace

Duration time_for_a_restore(const Disks& disks) {
  const Timers& timers = disks.timers();
  return 2 * (disks.slow().any() ? timers.slow_renew() : timers.renew) + kLateRenewal;
}

// Several disks that break at once have nearly always kept everything, so it takes a sign. Copies
// that are restored show every peer as silent since they were taken. A daemon's first connections
// are no sign, as it may have outlived its peers.
bool may_have_forgotten_together(const Disks& disks, const Roster& roster, DiskSet untrusted,
                                 HostId own_id) {
  if (!disks.is_majority(untrusted)) return false;
  if (disks.size() == 1) return true;
  const DiskSet reconnected = disks.where([&](size_t d) { return disks[d].session() > 1; });
  std::vector<HostId> peers = roster.live_ids();
  std::erase(peers, own_id);
  const auto is_silent = [&](HostId id) {
    return roster.silence(id, disks.scheduler().now()) > time_for_a_restore(disks);
  };
  return disks.is_majority(reconnected) && !peers.empty() && std::ranges::all_of(peers, is_silent);
}

bool may_lack_last_pulses(const Disks& disks, const Reading& reading) {
  const Time long_ago = reading.started() - disks.longest_span().fence_with_drift();
  const DiskSet old = disks.where([&](size_t d) { return disks[d].session_opened() <= long_ago; });
  return !disks.is_majority(disks.trusted() | old) &&
         disks.scheduler().defends("no-expiry-before-check-ins");
}

Task<bool> await_check_ins(Disks& disks, Roster& roster, DiskSet untrusted) {
  Scheduler& scheduler = disks.scheduler();
  Time connected = kLongAgo;
  for (const size_t place : places_in(untrusted))
    connected = std::max(connected, disks[place].session_opened());
  // By then a host that has not renewed on these connections has been reset, seen or not.
  const Time reset_by = connected + disks.longest_span().fence_with_drift();
  CheckIns check_ins(disks, roster);
  if (co_await with_deadline(scheduler, reset_by, check_ins.await_all()) == true) co_return true;
  scheduler.reached("recovery: outlasted a host that did not check in");
  if (scheduler.defends("lost-claims-are-drained")) roster.hidden().note_lost_claims();
  co_return false;
}

}  // namespace tenure
