#include "protocol/core/stray_writes.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "protocol/core/drain_wording.h"

namespace tenure {
namespace {

// On a disk that answers, this host's own check passes first, and spares the takers theirs.
constexpr Duration kOverdueAfter = 3s;
constexpr Duration kCheckSessionsEvery = 500ms;
constexpr Duration kWorthLoggingAfter = 5s;

}  // namespace

StrayWrites::StrayWrites(Disks& disks, Membership& member, SessionCheck check_sessions,
                         OnChange on_change)
    : disks_(disks),
      member_(member),
      scheduler_(disks.scheduler()),
      check_sessions_(std::move(check_sessions)),
      on_change_(std::move(on_change)) {
  dropped_.fill(kLongAgo);
  tasks_.spawn(follow_drains());
  tasks_.spawn(this->check_sessions());
}

void StrayWrites::Lease::count_in(const Ending& ending) {
  strays.holder = ending.holder;
  strays.image_disks |= ending.image_disks;
  strays.undrained |= ending.undrained;
  strays.connected |= ending.connected;
}

void StrayWrites::add(const std::string& lease, Holder holder, NamedDisks image_disks, Done done) {
  begin(lease, {{std::move(holder), image_disks, image_disks.all, image_disks.all},
                scheduler_.now(),
                {std::move(done)}});
}

// Its disks cease to be known if one of them leaves.
void StrayWrites::follow_the_places(Ending& ending) const {
  const ImageArrays arrays = disks_.image_arrays();
  ending.undrained |= arrays.unnamed(ending.image_disks.all);
  ending.connected |= arrays.unnamed(ending.image_disks.all);
  ending.image_disks = arrays.of(ending.image_disks);
}

void StrayWrites::begin(const std::string& name, Ending ending) {
  follow_the_places(ending);
  Lease& lease = leases_[name];
  lease.count_in(ending);
  disks_.drain_since(ending.gone, ending.undrained);
  lease.endings.push_back(std::move(ending));
  note(name);
  added_.notify();
}

const StrayWrites::Strays* StrayWrites::find(const std::string& lease) const {
  const auto found = leases_.find(lease);
  return found != leases_.end() ? &found->second.strays : nullptr;
}

bool StrayWrites::await(const std::string& lease, const Done& done) {
  const auto found = leases_.find(lease);
  if (found != leases_.end()) found->second.endings.back().done.push_back(done);
  return found != leases_.end();
}

void StrayWrites::note(const std::string& name) {
  const Strays* strays = find(name);
  if (strays == nullptr) return member_.notebook().erase(Notebook::Kind::kStrays, name);
  member_.notebook().put(Notebook::Kind::kStrays, name, strays->holder.generation,
                         strays->holder.shared, strays->holder.pid, strays->image_disks.all,
                         strays->undrained, strays->connected, strays->image_disks.disputed);
}

void StrayWrites::resume() {
  for (auto [name, noted] : member_.notebook().inherited(Notebook::Kind::kStrays)) {
    Ending ending{{member_.as_holder(0)}, scheduler_.now()};
    Holder& holder = ending.holder;
    noted.get(holder.generation, holder.shared, holder.pid, ending.image_disks.all,
              ending.undrained, ending.connected, ending.image_disks.disputed);
    scheduler_.reached("resume: went on draining for a holder");
    begin(name, std::move(ending));
  }
}

// Returns whether anything has changed.
bool StrayWrites::update(const std::string& name, Lease& lease, std::vector<Done>& ended) {
  DiskSet undrained;
  DiskSet connected;
  const size_t over = std::erase_if(lease.endings, [&](Ending& ending) {
    follow_the_places(ending);
    ending.undrained = disks_.drain_since(ending.gone, ending.undrained);
    ending.connected &= ending.undrained;
    ending.connected &= disks_.where([&](size_t d) { return dropped_[d] <= ending.gone; });
    undrained |= ending.undrained;
    connected |= ending.connected;
    if (ending.undrained.none()) std::ranges::move(ending.done, std::back_inserter(ended));
    return ending.undrained.none();
  });
  Strays& strays = lease.strays;
  if (over == 0 && undrained == strays.undrained && connected == strays.connected) return false;
  strays = {};
  for (const Ending& ending : lease.endings) lease.count_in(ending);
  if (lease.endings.empty() && !lease.logged.empty())
    scheduler_.log(LogLevel::kInfo, "{} is kept no longer: its image disks have drained",
                   in_quotes(name));
  if (lease.endings.empty()) leases_.erase(name);
  note(name);
  return true;
}

Task<> StrayWrites::follow_drains() {
  for (;;) {
    co_await added_.until([this] { return !leases_.empty(); });
    co_await disks_.changed().wait();
    // A callback may add to the map.
    for (auto next = leases_.begin(); next != leases_.end();) {
      const std::string name = next->first;
      std::vector<Done> ended;
      if (update(name, next->second, ended)) on_change_(name, std::move(ended));
      next = leases_.upper_bound(name);
    }
  }
}

DiskSet StrayWrites::worth_checking() const {
  const Time overdue = scheduler_.now() - kOverdueAfter;
  const DiskSet silent = ~disks_.answering();
  DiskSet disks;
  for (const auto& [name, lease] : leases_) {
    for (const Ending& ending : lease.endings)
      disks |= ending.gone < overdue ? ending.connected : ending.connected & silent;
  }
  return disks;
}

void StrayWrites::log_overdue() {
  const Time long_ago = scheduler_.now() - kWorthLoggingAfter;
  for (auto& [name, lease] : leases_) {
    if (lease.endings.front().gone > long_ago) continue;
    const auto& [holder, image_disks, undrained, connected] = lease.strays;
    const std::string wait = describe_strays(in_quotes(holder.host_name), undrained, connected);
    if (std::exchange(lease.logged, wait) == wait) continue;
    scheduler_.log(LogLevel::kWarning,
                   "keeping {}, generation {}, whose holder has ended: it waits for {}",
                   in_quotes(name), holder.generation, wait);
  }
}

Task<> StrayWrites::check_sessions() {
  for (;;) {
    co_await added_.until([this] { return !leases_.empty(); });
    co_await scheduler_.sleep(kCheckSessionsEvery);
    log_overdue();
    for (const uint32_t disk : places_in(check_sessions_ ? worth_checking() : DiskSet())) {
      const Time asked = scheduler_.now();
      const auto check = [&](auto done) { check_sessions_(disk, std::move(done)); };
      if (!co_await await_callback<bool>(scheduler_, check)) continue;
      scheduler_.reached("strays: dropped its sessions to an array");
      dropped_[disk] = asked;
      disks_.changed().notify();
    }
  }
}

}  // namespace tenure
