// What Leases tells the list of lost leases, and the grants that it keeps for a rescuer's guest.

#include "protocol/guests.h"
#include "protocol/lost/lost_leases.h"
#include "protocol/requests/leases.h"
#include "protocol/requests/refusal.h"

namespace tenure {

namespace {

using State = LeaseState;

constexpr Duration kLookAgainAfter = 250ms;

}  // namespace

void Leases::start_wills() {
  if (!lost_) return;
  wills::Holdings kept;
  for (const auto& [name, lease] : leases_) {
    if (lease.is_held())
      kept[name] = {.generation = lease.holder.generation,
                    .image_disks = lease.image_disks,
                    .took_back = lease.took_back,
                    .user = lease.user,
                    .is_alias = lease.is_alias,
                    .reserved_as = lease.reserved_as};
    if (lease.state == State::kOffered)
      kept[name] = {offered(name), handovers_->offer(name).drained, true};
  }
  lost_->start(kept);
}

void Leases::tell_wills(const std::string& name, State was, State next) {
  if (!lost_ || next == State::kHeld) return;
  if (next == State::kEnding || next == State::kOffered) {
    lost_->note_rest(name, next == State::kOffered);
  } else if (was == State::kHeld || was == State::kEnding || was == State::kOffered) {
    lost_->note_release(name);
  }
}

void Leases::prepare_wills(RequestId id, const Bid& bid, DiskSet undrained) {
  if (!is_pending(id) || bid.shared) return;
  const AcquireRequest& asked = requests_.at(id).asked;
  const bool is_nearly_granted =
      bid.stage == Bid::Stage::kWon && asked.if_lost == 0 && !asked.tentative &&
      (undrained & ~disks_.taking_writes()).none() &&
      requests_.at(id).deadline > scheduler_.now() + 4 * disks_.timers().drain;
  lost_->prepare(bid.lease, is_nearly_granted ? bid.generation : 0);
}

// Returns whether the bid may go on: to its ballot, or from that to its grant. If not, its request
// has ended.
Task<bool> Leases::ask_wills(RequestId id, const Bid& bid) {
  if (!is_pending(id)) co_return false;
  const AcquireRequest asked = requests_.at(id).asked;
  Time& since = leases_.at(bid.lease).awaits_wills_since;
  since = std::min(since, scheduler_.now());
  Answered<> may =
      co_await (bid.stage == Bid::Stage::kWon ? lost_->before_grant(asked, bid.generation)
                                              : lost_->before_ballot(asked));
  since = kNever;
  if (!may && is_pending(id)) withdraw(id)(std::move(may.error()));
  co_return may.has_value();
}

// A request that is taking a lost lease off the list must get it, even if its wait ends meanwhile.
bool Leases::is_being_granted(RequestId id) const {
  const std::string& name = requests_.at(id).asked.lease;
  return lost_ && leases_.at(name).turn == id && lost_->is_signing(name) &&
         scheduler_.defends("receipt-is-followed-by-its-grant");
}

std::optional<bool> Leases::is_reserved(const std::string& name, Generation generation) {
  const Lease* lease = held_alone(name);
  if (lease == nullptr || lease->state == State::kEnding || !lease->goes_by(generation))
    return std::nullopt;
  return lease->is_reserved;
}

void Leases::reserve_again(const std::string& name) {
  Lease& lease = leases_.at(name);
  lease.is_reserved = true;
  note(name, lease);
  lease.changed.notify();
}

// The entry keeps its image disks, so whoever takes over after a verdict drains them.
void Leases::keep_parked(const std::string& name, Lease& lease, std::function<void()> done) {
  scheduler_.reached("lost: parked a guest");
  move(name, lease, State::kHeld);
  lease.is_reserved = false;
  lease.kept_until.clear();
  Entry entry = *member_->ledger().find(name);
  entry.phase = Phase::kGranted;
  lease.holder.pid = entry.pid = kParkedPid;
  member_->write(entry);
  note(name, lease);
  lost_->note_parked(name);
  refuse(lease, own_obstacle(name, lease));
  tasks_.spawn(after_write(std::move(done)));
}

bool Leases::is_parked(const std::string& name) const {
  const auto found = leases_.find(name);
  return found != leases_.end() && found->second.is_held() &&
         found->second.holder.pid == kParkedPid && !found->second.is_reserved;
}

bool Leases::is_at_rest(const std::string& name) const {
  return is_parked(name) && strays_->find(name) == nullptr;
}

// With `reserved_as`, its taker gets a new generation.
std::optional<AcquireResult> Leases::reopen(const std::string& name, Generation generation) {
  if (!is_parked(name) || !lost_->parks(name)) return std::nullopt;
  Lease& lease = leases_.at(name);
  if (generation != lease.holder.generation)
    return AcquireResult{.outcome = AcquireResult::Outcome::kOutdated,
                         .reason = "it has run since"};
  if (!is_at_rest(name) && scheduler_.defends("a-parked-guest-drains-first"))
    return unavailable("the writes of its last run have yet to drain");
  if (shut_) return unavailable(*shut_);
  if (const Result<> open = check_cordon_for({.lease = name}); !open)
    return unavailable(open.error());
  lease.reserved_as = generation;
  lost_->reopen(name);
  reserve_again(name);
  return AcquireResult{AcquireResult::Outcome::kGranted, generation};
}

// Returns 0 if no request may have the reserved grant.
Leases::RequestId Leases::taker_of(const Lease& lease) const {
  if (!lease.is_reserved || shut_ || !member_->live()) return 0;
  const auto taker = std::ranges::find_if(lease.queue, [&](RequestId id) {
    const AcquireRequest& asked = requests_.at(id).asked;
    if (lease.is_for_the_invited && !asked.is_invited &&
        scheduler_.defends("only-the-invited-take"))
      return false;
    return asked.user == 0 && !asked.shared && asked.if_lost == 0 && check_cordon_for(asked) &&
           lease.goes_by(asked.presents);
  });
  return taker == lease.queue.end() ? 0 : *taker;
}

// Returns once the request has the grant, or is no longer its taker.
Task<> Leases::serve_taker(const std::string& name, Lease& lease, RequestId id) {
  // The reservation keeps the lease for a caller that has its images yet to win. It will ask again.
  if (const auto on_winning = requests_.at(id).asked.on_winning) {
    on_winning([] {});
    co_return withdraw(id)(explain(own_obstacle(name, lease), AcquireRequest{.lease = name}));
  }
  Tasks widening;
  const auto has_its_disks = [&] { return (image_disks_of(id) & ~lease.image_disks).none(); };
  if (!has_its_disks()) widening.spawn(widen(name, lease, id));
  const auto is_over = [&] { return taker_of(lease) != id || !lease.when_written.empty(); };
  co_await lease.changed.until([&] { return is_over() || has_its_disks(); });
  // A generation that was made for an earlier request may not be durable.
  if (!is_over() && (requests_.at(id).asked.comes_last || lease.reserved_as != 0) &&
      scheduler_.defends("a-rescue-is-renewed-after-its-images"))
    co_await unless(lease.changed, is_over, renew_reserved(name, lease));
  if (!is_over()) pass_on(name, lease, id);
}

// Others may have held the taker's images since the rescue. No rival can win while our entry
// stands, so a new generation needs no ballot. To the will it is a take-back.
Task<> Leases::renew_reserved(const std::string& name, Lease& lease) {
  co_await lost_->catch_up(name);
  if (!lease.is_reserved) co_return;
  lease.took_back = std::exchange(lease.holder.generation, roster_->clock().next());
  if (lease.reserved_as == 0) lease.reserved_as = lease.took_back;
  Entry entry = *member_->ledger().find(name);
  entry.generation = lease.holder.generation;
  entry.has_value = false;
  member_->write(entry);
  note(name, lease);
  lost_->note_renewal(name, lease.holder.generation, lease.reserved_as);
  co_await member_->mirror().await_durable(member_->mirror().newest());
  watches_.ring(name);
}

// The grant's ballot did not wait for that request's disks. They drain under the grant, since a
// release would let another host in. Even a request that does not wait has time for one check.
Task<> Leases::widen(const std::string& name, Lease& lease, RequestId id) {
  AcquireRequest asked = requests_.at(id).asked;
  asked.presents = 0;
  const Time deadline =
      std::max(requests_.at(id).deadline, scheduler_.now() + 2 * disks_.timers().drain);
  Bid bid(name, asked, image_disks_of(id), lease.holder.generation);
  bid.stage = Bid::Stage::kWon;
  while (scheduler_.defends("rescue-drains-its-takers-disks")) {
    std::optional<Outcome> obstacle = co_await ballots_->find_earlier_writer(bid);
    if (!obstacle && strays_->find(name) != nullptr)
      obstacle = {.kind = Outcome::Kind::kAbandoned,
                  .host = strays_->find(name)->holder,
                  .undrained = strays_->find(name)->undrained};
    if (!obstacle) break;
    if (!is_pending(id)) co_return;
    if (scheduler_.now() >= deadline) co_return withdraw(id)(explain(*obstacle, asked));
    co_await scheduler_.sleep(kLookAgainAfter);
  }
  Entry entry = *member_->ledger().find(name);
  entry.name_disks(entry.named_disks() | NamedDisks{bid.image_disks});
  member_->write(entry);
  co_await ballots_->ripening().let_entry_ripen(name);
  lease.image_disks |= bid.image_disks;
  lease.changed.notify();
}

// Nobody has written under the grant, so it serves as it is.
void Leases::pass_on(const std::string& name, Lease& lease, RequestId id) {
  const AcquireRequest& asked = requests_.at(id).asked;
  const Result<> published = asked.value.empty() ? Result<>() : publish(name, asked.value, [] {});
  if (!published) return withdraw(id)(refused(published.error()));
  lease.is_mapped = is_mapped(asked);
  if (lost_) lost_->note_taken(name, lease.image_disks);
  scheduler_.reached("lost: passed a rescue on");
  lease.is_reserved = lease.is_for_the_invited = false;
  Entry entry = *member_->ledger().find(name);
  lease.holder.pid = entry.pid = asked.pid;
  member_->write(entry);
  note(name, lease);
  withdraw(id)({AcquireResult::Outcome::kGranted, lease.holder.generation});
}

}  // namespace tenure
