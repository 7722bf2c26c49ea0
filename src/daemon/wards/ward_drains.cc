// The drain checks of a ward's handover.
//
// A write that has failed may still land, and a process does not say whether it had one. So both
// ends check the image disks, side by side. The giver does before its offer opens, as only its own
// check follows what its host has yet to deliver. The taker does before its hold succeeds, as only
// it knows when the giver has made its last write.
//
// Neither does if the giver's Departure has shown that no write can still land.

#include <algorithm>

#include "daemon/wards/ward.h"
#include "tenure/proxy.h"
#include "wire/guest_leases.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 20ms;
constexpr Duration kLookAtWillEvery = 2ms;
constexpr Duration kLongestWaitForDefinition = 10s;
// An offer that has been won cannot be handed back, so even a hold that does not wait has this.
constexpr Duration kLeastWaitForGiver = 20s;
// A giver that cannot drain, and whose process has ended, opens its offers this long after its last
// write. A taker's check begins less long before its grant, so it follows that write.
constexpr Duration kQuietBeforeOffer = 15s;
constexpr Duration kCheckBeforeGrant = 5s;

}  // namespace

void Ward::offer(const std::string& name) {
  Lease& lease = leases_.at(name);
  lease.offer_after = std::max(loop_.now(), lease.awaited_until);
  note(name);
  look_at_drains_.set(loop_.now());
}

bool Ward::has_drained(const Lease& lease, Time since) {
  return since <= loop_.now() &&
         host_.drain_since(since, lease.image_disks.value_or(~DiskSet())).none();
}

// All or none: a taker that won only some could not hand them back.
void Ward::open_drained_offers() {
  // Nothing says which host will take them, and only its check would then follow the last write.
  const bool quiet = quiet_since_ <= loop_.now() - kQuietBeforeOffer - givers_extra();
  std::vector<std::string> offers;
  bool due = true;
  for (const auto& [name, lease] : leases_) {
    if (!lease.is_offering()) continue;
    offers.push_back(name);
    due &= has_drained(lease, lease.offer_after) || (quiet && lease.offer_after <= loop_.now());
  }
  if (due) {
    forget_departure("its offers are open");
    for (const std::string& name : offers) open_offer(name, false);
  } else if (gone_ && !std::exchange(awaits_quiet_, true)) {
    const auto ended = [this](bool) { quiet_since_ = loop_.now(); };
    peer_->on_writes_ended({.written = peer_->written_as_a_guest(), .granted = peer_->came()},
                           ended, [](const auto&) {});
  }
}

void Ward::prepare_to_leave(std::vector<Location> images, Duration wait, const Answer& answer) {
  tasks_.spawn(leave_if_alone(std::move(images), wait, answer));
}

// Another writer would go on here while the guest wrote at its destination.
Task<> Ward::leave_if_alone(std::vector<Location> images, Duration wait, Answer answer) {
  const Time deadline = loop_.now() + wait;
  ++leavings_;
  const std::string writer = co_await find_other_writer();
  --leavings_;
  if (writer.empty()) {
    begin_departure(std::move(images), deadline - loop_.now(), answer);
  } else {
    answer(tl::make_unexpected(
        Error{ErrorCode::kBusy, writer + " has one of its images open for writing"}));
  }
  if (is_idle()) idle_();
}

void Ward::begin_departure(std::vector<Location> images, Duration wait, const Answer& answer) {
  forget_departure("it prepares to leave again");
  DiskSet image_disks;
  for (const auto& [name, lease] : leases_) {
    if (!lease.shared) image_disks |= lease.image_disks.value_or(~DiskSet());
  }
  if (gone_ || image_disks.none()) return answer({});
  const auto ready = [answer](const Result<>& outcome) {
    answer(outcome ? Expected<>() : refuse("", outcome.error()));
  };
  departure_.emplace(loop_, host_, threads_, *peer_,
                     Departure::Plan{.images = std::move(images),
                                     .image_disks = image_disks,
                                     .ready_by = loop_.now() + wait + takers_extra(),
                                     .ready = ready,
                                     .clean = std::bind_front(&Ward::open_clean_offers, this)});
}

void Ward::open_clean_offers(Time looked) {
  std::vector<std::string> offers;
  for (const auto& [name, lease] : leases_) {
    if (!lease.is_offering()) continue;
    if (lease.offer_after > looked) return;
    offers.push_back(name);
  }
  departure_.reset();
  if (offers.empty()) return;
  for (const std::string& name : offers) open_offer(name, true);
  loop_.scheduler().log(LogLevel::kInfo, "process {} has ended its writes, so its offers are clean",
                        peer_->pid());
}

void Ward::forget_departure(const std::string& why) {
  if (departure_) departure_->report_ready(failure("{}", why));
  departure_.reset();
}

void Ward::check_beside_giver() {
  if (!hold_) return;
  for (const AcquireRequest& request : hold_->presented) {
    if (!leases_.contains(request.lease))
      host_.drain_since(hold_->asked, request.image_disks.value_or(~DiskSet()));
  }
}

void Ward::note_handover(Lease& lease) {
  hold_->won = loop_.now();
  lease.use_after = givers_check_since();
}

Time Ward::givers_check_since() const {
  return std::max(hold_->asked, hold_->won - kCheckBeforeGrant - takers_extra());
}

void Ward::note_winner(const std::string& name, std::function<void()> go_on) {
  hold_->won = loop_.now();
  hold_->winners[name] = {givers_check_since(), std::move(go_on)};
  hold_->next = &Ward::await_winners;
  look_at_drains_.set(loop_.now());
}

// No offer is taken until all can be, and have drained. So the giver can resume if this fails.
void Ward::await_winners() {
  if (hold_->error) return end_hold();
  for (const AcquireRequest& request : hold_->presented) {
    if (!hold_->presenting.contains(request.lease)) continue;
    const auto winner = hold_->winners.find(request.lease);
    if (winner == hold_->winners.end() ||
        !has_drained({.image_disks = request.image_disks}, winner->second.drain_since))
      return wait_for_giver(request.lease, &Ward::await_winners);
  }
  std::vector<std::function<void()>> steps;
  for (auto& [name, winner] : hold_->winners) {
    if (winner.go_on) steps.push_back(std::exchange(winner.go_on, {}));
  }
  for (const auto& go_on : steps) go_on();
}

void Ward::follow_drains() {
  if (host_.expired()) return hold_ && hold_->next != nullptr ? end_hold() : void();
  // With none, that would only end the watch that makes the next offers clean.
  if (std::ranges::any_of(leases_, [](const auto& each) { return each.second.is_offering(); }))
    open_drained_offers();
  bool waits = false;
  for (auto& [name, lease] : leases_) {
    if (has_drained(lease, lease.use_after)) {
      lease.use_after = kNever;
      note(name);
    }
    waits = waits || lease.is_offering() || lease.use_after != kNever;
  }
  if (waits) look_at_drains_.set(loop_.now() + kLookEvery);
  if (hold_ && hold_->next != nullptr) (this->*std::exchange(hold_->next, nullptr))();
}

// An offer is taken back under a new generation, which turns away whoever still waits to present
// the old one. But a process must be able to resume while a disk is lost. It then keeps its grant,
// and that is offered only once those have given up.
bool Ward::await_own_offers() {
  for (const AcquireRequest& request : hold_->presented) {
    const auto own = leases_.find(request.lease);
    if (own == leases_.end() || !own->second.is_offering()) continue;
    // A check that is soon to begin is awaited too, or each resume could put off the next offer.
    const Duration patience = hold_->wait / 2;
    const Time begins = std::max(own->second.offer_after, hold_->asked);
    if (loop_.now() < (begins <= hold_->asked + patience ? begins : hold_->asked) + patience)
      return true;
    forget_departure("it has resumed");
    own->second.offer_after = kNever;
    own->second.taken_by = hold_->token;
    own->second.was_offer = true;
    own->second.awaited_until = hold_->asked + Proxy::kLongestWait + 2 * givers_extra();
    note(request.lease);
  }
  return false;
}

void Ward::await_givers_writes() {
  const auto undrained = std::ranges::find_if(hold_->names, [this](const std::string& name) {
    const auto lease = leases_.find(name);
    return lease != leases_.end() && lease->second.use_after != kNever;
  });
  if (hold_->error || gone_) return end_hold();
  if (undrained == hold_->names.end()) return await_relisting();
  wait_for_giver(*undrained, &Ward::await_givers_writes);
}

void Ward::wait_for_giver(const std::string& undrained, void (Ward::*next)()) {
  const Time least = hold_->won + kLeastWaitForGiver + takers_extra();
  if (loop_.now() < std::max(hold_->asked + hold_->wait, least)) {
    hold_->next = next;
    return look_at_drains_.set(loop_.now() + kLookEvery);
  }
  fail_hold(undrained, {.reason = "its image disks have not drained since it was handed over, so "
                                  "a write of its last holder's may still land"});
  end_hold();
}

void Ward::await_relisting() {
  const auto is_relisting = [this](const AcquireRequest& request) {
    return host_.lost().is_relisting(request.lease);
  };
  if (gone_ || (std::ranges::none_of(hold_->presented, is_relisting) && are_devices_writable()))
    return await_definition();
  hold_->next = &Ward::await_relisting;
  look_at_drains_.set(loop_.now() + kLookAtWillEvery);
}

// A guest must not run here until it would come back from here. Its source forgets it as soon as
// this host writes the receipt, at the end of the hold:
//
//     source                          this host
//     offers, and stays listed
//                                     takes the offer
//                                     lists the guest, with its own definition
//                                     writes the receipt, and lets the guest run
//     ends its QEMU
//
// The offer cannot be handed back, so a guest whose definition is refused or slow runs without it.
void Ward::await_definition() {
  const auto own = std::ranges::find_if(hold_->names, wire::is_guest_lease);
  if (gone_ || !hold_->definition || own == hold_->names.end()) return end_hold();
  if (!hold_->defined_by) {
    hold_->defined_by = std::make_shared<Time>(loop_.now() + kLongestWaitForDefinition);
    const auto written = [this, open = std::weak_ptr(hold_->defined_by)](const Answered<>&) {
      if (const auto defined_by = open.lock()) look_at_drains_.set(*defined_by = loop_.now());
    };
    const Generation generation = leases_.at(*own).generation;
    hold_->definition->body.empty()
        ? host_.lost().mark(*own, generation, Defined::kChanging, written)
        : host_.lost().define(*own, generation, *hold_->definition, written, {}, true);
  }
  if (loop_.now() >= *hold_->defined_by) return end_hold();
  hold_->next = &Ward::await_definition;
  look_at_drains_.set(loop_.now() + kLookEvery);
}

}  // namespace tenure
