#include "protocol/trust/check_ins.h"

#include <algorithm>
#include <map>

#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr int kLooksPerRenewal = 4;
// So many hosts are polled. The rest are read again only when those have checked in.
constexpr size_t kMostPolled = 8;

// The first new pulse may be a copy of one that was made before the loss. The next is made only
// once a majority has that one.
constexpr int kRisesNeeded = 2;

class CheckIns {
 public:
  CheckIns(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  Task<> await_all() {
    const Layout& layout = disks_.layout();
    do {
      co_await look_at(awaited());
      std::vector<HostId> polled = awaited();
      polled.resize(std::min(polled.size(), kMostPolled));
      while (!std::ranges::all_of(polled, [this](HostId id) { return is_done(id); })) {
        co_await disks_.scheduler().sleep(disks_.timers().slow_renew() / kLooksPerRenewal);
        co_await look_at(polled);
      }
      // A host that joined after the copy was taken shows once it has written its record again.
      co_await roster_.read(Ranges(layout.board()).add(layout.table()), From::kAll);
    } while (!awaited().empty());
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
    if (ids.empty()) co_return;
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

Task<> await_check_ins(Disks& disks, Roster& roster) {
  disks.scheduler().reached("recovery: waited for every host to check in");
  CheckIns check_ins(disks, roster);
  co_await check_ins.await_all();
}

}  // namespace tenure
