// How a ward takes leases. Winning an offer cannot be undone, so offers are presented only once
// every other lease is held.

#include "base/countdown.h"
#include "daemon/wards/ward.h"
#include "wire/guest_leases.h"
#include "wire/translate.h"

namespace tenure {
namespace {

constexpr size_t kMostChanges = 64;
// A clean offer is usually won by then. It needs no check, whose probes would delay its ballot.
constexpr Duration kQuickHandover = 50ms;

// Unset stands for every disk.
bool covers(const std::optional<DiskSet>& held, const std::optional<DiskSet>& asked) {
  return !held || (asked && (*asked & ~*held).none());
}

std::optional<DiskSet> united(const std::optional<DiskSet>& one,
                              const std::optional<DiskSet>& other) {
  return one && other ? std::optional(*one | *other) : std::nullopt;
}

}  // namespace

bool Ward::in_turn(std::function<void()> change) {
  if (changes_.size() == kMostChanges) return false;
  changes_.push_back(std::move(change));
  run_changes();
  return true;
}

void Ward::run_changes() {
  while (!hold_ && !changes_.empty()) {
    const std::function<void()> change = std::move(changes_.front());
    changes_.pop_front();
    change();
  }
}

bool Ward::has_other_use(const std::string& name, const Use& use) const {
  const auto found = leases_.find(name);
  return found != leases_.end() && (use.token == 0 || found->second.first_use != use.token);
}

bool Ward::is_invited_to(const std::string& name, const Use& use) const {
  if (!account_.empty() || !reservations_.names(name)) return false;
  std::string guest = use.guest;
  for (const auto& [held, lease] : leases_) {
    if (wire::is_guest_lease(held)) guest = held;
  }
  return reservations_.is_for(name, guest);
}

void Ward::hold(const std::vector<LeaseRequest>& leases, const Use& use, Duration wait,
                Answer answer) {
  // Half of the wait for an offer must outlast its drain: see await_own_offers.
  OpenHold hold{.token = use.token, .asked = loop_.now(), .wait = wait + 2 * takers_extra()};
  hold.believes_clean_offers = use.believes_clean_offers;
  hold.definition = use.definition;
  for (const LeaseRequest& lease : leases) {
    if (is_invited_to(lease.name, use)) hold.invited.insert(lease.name);
  }
  hold.is_admitted = use.is_admitted || !hold.invited.empty();
  const auto fail = [&](const Expected<>& refusal) {
    undo_earlier_attempt(use.token);
    answer(refusal);
  };
  std::map<std::string_view, bool> shared;
  for (const LeaseRequest& lease : leases) {
    const auto [first, is_new] = shared.emplace(lease.name, lease.shared);
    if (first->second != lease.shared)
      return fail(refuse(lease.name, "it is listed as both shared and exclusive"));
    if (!is_new || (use.is_new && has_other_use(lease.name, use)))
      hold.used_twice.push_back(lease.name);
    hold.names.push_back(lease.name);
    hold.guarded.emplace(lease.name, guarded_by(lease, use));
    const Expected<> planned = is_new ? plan(lease, wait, hold) : Expected<>();
    if (!planned) return fail(planned);
  }
  const size_t wanted = hold.fresh.size() + hold.presented.size();
  if (const Result<> room = host_.check_room(wanted); !room) return fail(refuse("", room.error()));
  // A lease that it has already must stay usable.
  const auto is_new = [this](const std::string& name) { return !leases_.contains(name); };
  if (std::ranges::any_of(hold.names, is_new)) {
    if (const Result<> followed = peer_->follow_descendants(); !followed)
      return fail(refuse("", followed.error()));
  }

  hold.answer = std::move(answer);
  hold_ = std::move(hold);
  const auto named = std::ranges::find_if(leases, [&](const LeaseRequest& lease) {
    return !lease.image_names.empty() && is_new(lease.name);
  });
  if (named == leases.end()) return begin_hold(wait);
  host_.agree_on_names(NameSet::from_text(named->image_names), wait,
                       [this, wait, runs = use.is_admitted && named->presents == 0,
                        lease = named->name](std::optional<AcquireResult> refusal) {
                         // A guest that runs already is safer with its leases than without.
                         if (!refusal || runs) return begin_hold(wait);
                         fail_hold(lease, std::move(*refusal));
                         end_hold();
                       });
}

void Ward::begin_hold(Duration wait) {
  for (const std::string& name : hold_->widened) {
    host_.lost().keep_listed(name, true);
    offer(name);
  }
  for (const AcquireRequest& request : hold_->fresh) {
    if (request.is_invited) reservations_.stop_keeping(request.lease);
  }
  hold_->fresh.empty() ? take_presented() : take_fresh(wait);
}

void Ward::take_back(uint64_t token, Duration wait, Answer answer) {
  std::vector<LeaseRequest> offers;
  for (const Holding& holding : all_holdings()) {
    if (!holding.offered) continue;
    LeaseRequest& offer = offers.emplace_back(
        LeaseRequest{.name = holding.name, .value = leases_.at(holding.name).guarded.value});
    offer.is_alias = leases_.at(holding.name).guarded.is_alias;
    if (const auto& disks = leases_.at(holding.name).image_disks)
      offer.image_disks = places_in(*disks);
  }
  hold(offers, {.token = token, .is_admitted = true}, wait, std::move(answer));
}

Expected<> Ward::plan(const LeaseRequest& lease, Duration wait, OpenHold& hold) const {
  Result<AcquireRequest> request = host_.request_for(lease, wait, peer_->pid());
  if (!request) return refuse(lease.name, request.error());
  request->is_admitted = hold.is_admitted;
  request->is_invited = hold.invited.contains(lease.name);
  request->is_alias = lease.is_alias;
  request->starts_guest = wire::is_guest_lease(lease.name);
  if (lease.shared && lease.presents != 0)
    return refuse(lease.name, "a process's shared leases are never offered");
  if (const auto found = leases_.find(lease.name); found != leases_.end()) {
    const Lease& own = found->second;
    if (own.closing) return refuse(lease.name, "its release has not finished");
    if (own.shared != lease.shared)
      return refuse(lease.name, own.shared ? "it is held shared" : "it is held exclusively");
    const bool held = !own.offered && !own.is_offering();
    if (held && covers(own.image_disks, request->image_disks)) return {};
    // The others were not drained for its grant, and would not be at its end.
    if (held && !wire::is_guest_lease(lease.name))
      return refuse(lease.name, "it is held for other image disks");
    // A guest's lease gets a new grant with no gap, by an offer that is taken back.
    if (held) hold.widened.insert(lease.name);
    if (wire::is_guest_lease(lease.name))
      request->image_disks = united(own.image_disks, request->image_disks);
    // A newer generation is another holder's, which has taken this offer since.
    request->presents = held ? own.generation : std::max(own.generation, lease.presents);
  } else if (const auto last = released_.find(lease.name);
             last != released_.end() && last->second == lease.presents) {
    request->presents = 0;
  }
  if (request->presents != 0) request->wait = hold.wait;
  // A call for all or none would release a reserved grant while it waited for another lease.
  const bool comes_last = request->presents != 0 ||
                          (!lease.shared && request->is_invited && reservations_.keeps(lease.name));
  (comes_last ? hold.presented : hold.fresh).push_back(std::move(*request));
  return {};
}

void Ward::take_fresh(Duration wait) {
  host_.together().acquire(hold_->fresh, wait, [this](Together::Outcome outcome) {
    if (!outcome) {
      fail_hold(hold_->fresh[outcome.error().index].lease, std::move(outcome.error().result));
      return end_hold();
    }
    for (size_t i = 0; i < outcome->size(); ++i) note_grant(hold_->fresh[i], (*outcome)[i]);
    take_presented();
  });
}

void Ward::take_presented() {
  if (gone_) return end_hold();
  if (await_own_offers()) {
    hold_->next = &Ward::take_presented;
    return;
  }
  check_beside_giver_.set(loop_.now() + (hold_->believes_clean_offers ? kQuickHandover : 0us));
  const auto decided = after(hold_->presented.size() + 1, [this] { await_givers_writes(); });
  for (const AcquireRequest& request : hold_->presented) {
    if (const auto own = leases_.find(request.lease);
        own != leases_.end() && !own->second.offered) {
      if (wire::is_guest_lease(request.lease) &&
          !covers(own->second.image_disks, request.image_disks)) {
        fail_hold(request.lease,
                  {.reason = "it cannot gain an image disk until those that it has have drained"});
      }
      decided();
      continue;
    }
    const auto on_result = [this, &request, decided](AcquireResult result) {
      hold_->presenting.erase(request.lease);
      if (result.outcome == AcquireResult::Outcome::kGranted) {
        note_grant(request, result.generation, result.clean);
      } else {
        if (const auto own = leases_.find(request.lease); own != leases_.end()) {
          if (request.presents == own->second.generation)
            own->second.outdated = result.outcome == AcquireResult::Outcome::kOutdated;
          note(request.lease);
        }
        fail_hold(request.lease, std::move(result));
      }
      decided();
    };
    // Only at a switch does the giver wait to resume. Any other may be ending, with its offers.
    AcquireRequest asked = request;
    if (hold_->believes_clean_offers && asked.presents != 0 && asked.wait > 0s &&
        !leases_.contains(asked.lease))
      asked.on_winning = std::bind_front(&Ward::note_winner, this, asked.lease);
    hold_->presenting[request.lease] = host_.acquire(std::move(asked), on_result);
  }
  decided();
}

void Ward::fail_hold(const std::string& lease, AcquireResult refusal) {
  if (hold_->error) return;
  hold_->error = to_error(std::move(refusal));
  hold_->error->lease = lease.substr(0, kMaxLeaseNameBytes);
}

// The ward has written nothing under it, but a protected device's flag has gone for everybody, and
// another share may have left its count to this one.
void Ward::give_back(const std::string& name) {
  const Lease& lease = leases_.at(name);
  if (writes_device(name, lease) && (lease.shared || peer_->image_flags().protects_any()))
    return give_up(name, [] {});
  release_held(name, ImageWrites::kEnded, [] {});
}

void Ward::undo_hold() {
  for (const AcquireRequest& request : hold_->fresh) {
    if (leases_.contains(request.lease)) give_back(request.lease);
  }
  for (const AcquireRequest& request : hold_->presented) {
    const auto lease = leases_.find(request.lease);
    if (lease == leases_.end() || lease->second.offered || lease->second.is_offering()) continue;
    // A lease that was held when the call came stays held.
    if (hold_->widened.contains(request.lease)) {
      lease->second.taken_by = 0;
      note(request.lease);
    } else if (request.presents == 0) {
      give_back(request.lease);
    } else {
      offer(request.lease);
    }
  }
  undo_earlier_attempt(hold_->token);
}

// What the call took before the daemon restarted, and it was sent again.
void Ward::undo_earlier_attempt(uint64_t token) {
  for (const Holding& holding : all_holdings()) {
    const Lease& lease = leases_.at(holding.name);
    if (token == 0 || lease.taken_by != token || holding.offered) continue;
    lease.was_offer ? offer(holding.name) : give_back(holding.name);
  }
}

// Their callers have gone, or have been told that the daemon had.
void Ward::undo_abandoned_holds() {
  if (gone_ || host_.expired() || !account_.empty()) return;
  if (hold_) return give_up_on_holds_.set(loop_.now() + 1s);
  std::set<uint64_t> tokens;
  for (const auto& [name, lease] : leases_) tokens.insert(lease.taken_by);
  for (const uint64_t token : tokens) undo_earlier_attempt(token);
  if (is_idle()) idle_();
}

void Ward::end_hold() {
  for (const auto& [name, request] : hold_->presenting) host_.cancel(request);
  std::optional<Error>& error = hold_->error;
  if (!error && gone_) error = Error{ErrorCode::kCancelled, "the process has exited"};
  if (!error && host_.time_left() == Duration()) error = expired_error();
  if (error && !host_.expired()) undo_hold();
  for (const std::string& name : hold_->used_twice) {
    if (error) break;
    leases_.at(name).pinned = true;
    note(name);
  }
  // The process may now use these. A take-back names no offer that an earlier one has won.
  const std::set<std::string_view> named(hold_->names.begin(), hold_->names.end());
  for (auto& [name, lease] : leases_) {
    if (!named.contains(name) && !lease.was_offer) continue;
    if (!error && std::exchange(lease.taken_by, 0) != 0) note(name);
    if (!error) host_.lost().note_arrival(name);
  }
  if (!error && hold_->believes_clean_offers && !hold_->presented.empty() &&
      hold_->won == hold_->asked)
    loop_.scheduler().log(LogLevel::kInfo, "process {} has arrived with no drain", peer_->pid());
  const OpenHold ended = *std::exchange(hold_, std::nullopt);
  host_.monitor().decided(ended.error ? std::optional(ended.error->code) : std::nullopt,
                          loop_.now() - ended.asked, ended.fresh.size() + ended.presented.size());
  ended.error ? ended.answer(tl::make_unexpected(*ended.error)) : ended.answer({});
  run_changes();
  if (gone_) return on_gone();
  if (is_idle()) idle_();
}

}  // namespace tenure
