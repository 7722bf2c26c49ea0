#include "protocol/trust/voters.h"

#include <algorithm>

#include "protocol/roster/hearing.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// One look takes in the hosts among so many neighbouring IDs.
constexpr HostId kIdsInALook = 16;
// Hosts that have not proved to vote after so many renewals make way for others.
constexpr int kRenewalsInATurn = 3;
constexpr int kLooksInATurn = 3;
constexpr size_t kMostPioneers = 4;

}  // namespace

Task<> Voters::find_the_pioneer() {
  const Board& board = roster_.board();
  if (pioneers_.size() == kMostPioneers) co_return;
  co_await roster_.read({disks_.layout().marks()}, From::kOne);
  const HostId id = board.marks().pioneer_id();
  if (id != 0 && id <= disks_.layout().host_ids && std::ranges::count(pioneers_, id) == 0)
    pioneers_.push_back(id);
}

// Each of a large fleet's newcomers listens to a few IDs, so most would miss a lone survivor.
void Voters::name_a_survivor() {
  const auto has_risen = [this](HostId id) {
    return std::any_of(rises_.lower_bound({id, 0}), rises_.lower_bound({id + 1, 0}),
                       [](const auto& one) { return one.second.count > 0; });
  };
  const auto survivor = std::ranges::find_if(
      watched_, [&](HostId id) { return has_risen(id) && roster_.pulse(id).votes; });
  if (!disks_.layout().has_cache() || survivor == watched_.end() || disks_.slow().any() ||
      scheduler_.now() < began_ + 5 * disks_.timers().renew / 4 ||
      std::ranges::any_of(pioneers_, has_risen) ||
      2 * std::ranges::count_if(watched_, has_risen) > std::ssize(watched_) ||
      std::exchange(has_named_one_, true) || !scheduler_.defends("a-newcomer-names-a-survivor"))
    return;
  Marks marks;
  marks.set_pioneer(*survivor, roster_.clock().next());
  roster_.board().post(marks);
}

Task<std::optional<DiskSet>> Voters::look(bool at_the_first) {
  // Hosts that died just before this one started look no older than the rest until then. A large
  // fleet with a cache could not afford this read.
  const bool is_cheap =
      !disks_.layout().has_cache() || (roster_.live_ids().size() <= kMostIdsOfASmallFleet &&
                                       scheduler_.defends("few-hosts-look-for-a-survivor"));
  if (turns_ == 1 && scheduler_.now() >= turn_ends_ && !std::exchange(has_looked_round_, true) &&
      is_cheap && !roster_.live_ids().empty() && disks_.slow().none())
    co_await roster_.read(pulses_in_use(roster_, disks_.layout()), {From::kOne, Lane::kHint});
  choose_hosts(at_the_first);
  for (const HostId id : pioneers_) {
    if (std::ranges::count(watched_, id) == 0) watched_.push_back(id);
  }
  std::ranges::sort(watched_);
  if (watched_.empty()) co_return std::nullopt;
  const Layout& layout = disks_.layout();
  Ranges ranges;
  if (!roster_.are_many()) add_records(add_notices(ranges, layout, watched_), layout, watched_);
  add_rings(ranges, layout, watched_, 2);
  const Reading reading = co_await roster_.read(ranges, From::kAll);
  std::optional<DiskSet> owed;
  for (const HostId id : watched_) {
    for (const size_t place : places_in(reading.answered())) {
      const std::optional<Pulse> pulse = new_pulse(reading, id, place);
      if (pulse && pulse->votes) owed = owed.value_or(disks_.all()) & pulse->owes_drains;
    }
  }
  co_return owed;
}

bool Voters::is_first(const Roster& roster, HostId id) {
  const std::vector<HostId>& live = roster.live_ids();
  return id != 0 && !live.empty() && id / kIdsInALook == live.front() / kIdsInALook;
}

void Voters::choose_hosts(bool the_first) {
  const std::vector<HostId>& live = roster_.live_ids();
  if (live.empty()) return;
  if (!are_many()) {
    watched_ = live;
  } else if (the_first && roster_.are_many()) {
    // The roster may not show who has lately taken those IDs.
    watched_ = roster_.ids();
    std::erase_if(watched_, [this](HostId id) { return !is_first(roster_, id); });
  } else if (--looks_left_ <= 0 && scheduler_.now() >= turn_ends_) {
    const Timers& timers = disks_.timers();
    looks_left_ = kLooksInATurn;
    turn_ends_ = scheduler_.now() +
                 kRenewalsInATurn * (disks_.slow().any() ? timers.slow_renew() : timers.renew);
    // In a crowd, the lowest IDs are the first to vote.
    const size_t among =
        turns_++ % 2 == 0 ? std::min<size_t>(live.size(), 2 * kIdsInALook) : live.size();
    const HostId part = likeliest_voter().value_or(live[scheduler_.random() % among]) / kIdsInALook;
    watched_ = live;
    std::erase_if(watched_, [part](HostId id) { return id / kIdsInALook != part; });
  }
}

// Of the hosts whose pulses have said that they vote, the last to renew, if that is news.
std::optional<HostId> Voters::likeliest_voter() {
  std::vector<HostId> ids = roster_.live_ids();
  std::erase_if(ids, [this](HostId id) {
    return !roster_.pulse(id).votes || roster_.pulse(id).clock <= newest_tried_;
  });
  if (ids.empty() || !scheduler_.defends("the-last-to-vote-is-asked-first")) return std::nullopt;
  const HostId id =
      std::ranges::max(ids, {}, [this](HostId one) { return roster_.pulse(one).clock; });
  newest_tried_ = roster_.pulse(id).clock;
  return id;
}

// Disks may have been restored to different moments, so rises count on each by itself.
std::optional<Pulse> Voters::new_pulse(const Reading& reading, HostId id, size_t place) {
  Pulse newest;
  for (const size_t slot : {0, 1}) {
    const SectorNo sector = disks_.layout().pulse(id, slot);
    if (!reading.intact(sector)[place]) return std::nullopt;
    const SectorView copy = reading.copy(place, sector);
    if (stamp_of(copy) > newest.stamp) newest = decode_pulse(copy);
  }
  Rises& rises = rises_[{id, place}];
  rises.note(newest.stamp);
  return rises.show_new(newest.stamp) ? std::optional(newest) : std::nullopt;
}

}  // namespace tenure
