// A parked guest has been stopped, and is to come back later. Its item has a mark, and then:
//
// - Its grant outlives its holder. While this host runs, it holds the lease for no process, so no
//   other host can run the guest and leave the definition here stale.
// - This host may leave with such grants. They end with its verdict, as if it had died, and their
//   guests are lost like any other. A list calls them parked until the hosts have joined anew.
// - To start one here is a rescue with no lost item. The mark goes when that is settled, so a start
//   that fails or is cut short leaves the guest parked.
//
// A guest that a migration brings gets such a mark too, with no date, until libvirt's hook next
// speaks of it. If libvirt ends it meanwhile, its source cannot resume it. So it is parked, and the
// hook asks for its start. That is the only proof that it has not run and been stopped on purpose.
//
// Another host of release 0.4.1 passes over the mark. It would start such a guest early, and lose
// none.

#include "protocol/lost/lost_leases.h"

namespace tenure::wills {

using Stage = ParkMark::Stage;

ParkMark LostLeases::mark_of(const std::string& lease) const {
  const Item* const item = will_.item(lease);
  return item != nullptr ? item->parked : ParkMark();
}

// With no rescuer here, to keep the lease would only keep the operator from the guest.
std::optional<ParkMark> LostLeases::mark_of_an_arrival() const {
  if (!will_.offers_room() || !scheduler_.defends("an-arrival-keeps-its-lease")) return {};
  return ParkMark{Stage::kAsked};
}

bool LostLeases::parks(const std::string& lease) const {
  const Item* const item = will_.item(lease);
  return item != nullptr && item->parked && item->state == Item::State::kListed &&
         item->defined >= (item->parked.is_an_arrivals() ? Defined::kReady : Defined::kChanging) &&
         !is_at(lease, Rescue::Stage::kSettling);
}

// A new daemon releases each grant that has no holder. That must not undo an order to start it.
void LostLeases::note_parked(const std::string& lease) {
  holdings_.at(lease).rests = false;
  if (is_rescuing(lease)) {
    const Trial trial = rescues_.at(lease).trial;
    failed_unparks_[lease] = trial.failure;
    end_rescue(lease, trial.generation);
    // Nobody is there to ask again.
    if (mark_of(lease).is_an_arrivals() && mark_of(lease).stage == Stage::kDue) return;
  } else if (will_.item(lease)->parked.stage != Stage::kAsked) {
    return;
  }
  will_.set_stage(lease, Stage::kStopped);
}

void LostLeases::reopen(const std::string& lease) {
  const Item& item = *will_.item(lease);
  failed_unparks_.erase(lease);
  note(rescues_[lease] = {.found = {.item = {.lease = lease, .receipt = item.receipt}},
                          .trial = {.generation = held(lease),
                                    .hosts_lost = item.hosts_lost,
                                    .power_cuts = item.power_cuts},
                          .is_redefined = true});
}

Task<Answered<>> LostLeases::mark_parked(std::string lease, Generation generation, Stage stage) {
  const auto refuse = [](std::string why) {
    return tl::make_unexpected(
        AcquireResult{.outcome = AcquireResult::Outcome::kRefused, .reason = std::move(why)});
  };
  const Item* const item = will_.item(lease);
  if (is_rescuing(lease)) co_return refuse("it is being started");
  if (item == nullptr || held(lease) != generation) co_return refuse("it does not run here");
  const bool has_stopped = item->parked.stage > Stage::kAsked;
  // The hook may see the end of a guest's QEMU before this daemon does.
  const bool stays_an_arrivals = stage == Stage::kDue && item->parked.is_an_arrivals();
  if (stage == Stage::kDue && !has_stopped && !stays_an_arrivals)
    co_return refuse("it has not stopped");
  if (stage == Stage::kAsked && has_stopped) {
    stage = Stage::kStopped;
  } else if (stage == Stage::kAsked && item->state != Item::State::kListed) {
    co_return refuse("it is paused, or has stopped");
  } else if (stage == Stage::kAsked && item->defined != Defined::kReady) {
    co_return refuse("its definition is missing, or is marked as changing");
  }
  if (stage == Stage::kNone && holdings_.at(lease).rests) {
    migrations_.keep_listed(lease, false);
    will_.rest(lease);
  }
  // A daemon of release 0.4.1 that took over here would release the lease, and forget the guest.
  member_.notebook().bar_older_releases();
  // The guest may stop before the change is made, so a stage that stands is not written again.
  std::optional<ParkMark> mark;
  if (stage != item->parked.stage || item->parked.is_an_arrivals())
    mark = {stage, stage == Stage::kNone || stays_an_arrivals ? 0 : estates_.clock()};
  const Result<bool> marked = co_await will_.change(lease, generation, {.parked = mark});
  if (marked != true) co_return refuse(marked ? "it does not run here" : marked.error());
  co_return {};
}

// It stays parked until its host has joined again, or two thirds of the hosts that run have joined
// since that one went. So the guests of the first host to stop do not start on those that have yet
// to, and no death starts any. A silent host counts until its verdict, as it may be riding out an
// outage.
void LostLeases::hold_back_parked(std::vector<LostLease>& lost) const {
  if (std::ranges::none_of(lost, &LostLease::parked_at)) return;
  std::vector<Generation> boots;
  std::map<std::string, Generation> by_name;
  std::map<HostId, std::pair<Generation, Generation>> lives;  // Of those that have gone.
  for (const HostStatus& host : roster_.hosts()) {
    if (host.state != HostStatus::State::kLive) lives[host.id] = {host.boot, host.renewed_at};
    if (host.state != HostStatus::State::kLive) continue;
    boots.push_back(host.boot);
    by_name[host.name] = std::max(by_name[host.name], host.boot);
  }
  std::ranges::sort(boots);
  for (LostLease& guest : lost) {
    // Its ID may have had another holder since.
    const auto [boot, end] = lives[guest.host_id];
    const bool is_known = boot <= guest.parked_at && scheduler_.defends("no-death-ends-a-mark");
    const Generation since = std::max(guest.parked_at, is_known ? end : 0);
    const size_t earlier = std::ranges::upper_bound(boots, since) - boots.begin();
    if (guest.parked_at != 0 && by_name[guest.host_name] <= guest.parked_at &&
        3 * earlier > boots.size() && scheduler_.defends("a-parked-guest-is-held-back"))
      guest.state = GuestState::kParked;
  }
}

}  // namespace tenure::wills
