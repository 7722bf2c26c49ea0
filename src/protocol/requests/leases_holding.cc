// From a grant to its end: releases, offers and values.

#include "protocol/lost/lost_leases.h"
#include "protocol/requests/leases.h"

namespace tenure {

using State = LeaseState;

void Leases::hold(Lease& lease, RequestId id, const Bid& bid) {
  // A take-back may have won just as its offer was to be closed.
  const auto closers = std::exchange(lease.when_written, {});
  lease.holder = member_->as_holder(bid.generation);
  lease.holder.pid = bid.pid;
  lease.image_disks = bid.image_disks;
  lease.is_mapped = is_mapped(requests_.at(id).asked);
  lease.user = requests_.at(id).asked.user;
  lease.is_alias = requests_.at(id).asked.is_alias;
  lease.reserved_as = 0;
  move(bid.lease, lease, State::kHeld);
  lease.is_reserved = requests_.at(id).asked.reserves;
  lease.is_for_the_invited = lease.is_reserved && requests_.at(id).asked.is_invited;
  if (lease.is_reserved) note(bid.lease, lease);
  if (lost_)
    lost_->note_grant(requests_.at(id).asked,
                      {.generation = bid.generation,
                       .image_disks = bid.image_disks,
                       .took_back = lease.took_back,
                       .user = lease.user,
                       .is_alias = lease.is_alias},
                      bid.giver);
  watches_.announce(bid);
  const bool covers_its_disks =
      bid.drains().none() || !scheduler_.defends("clean-only-on-the-givers-disks");
  withdraw(id)({.outcome = AcquireResult::Outcome::kGranted,
                .generation = bid.generation,
                .clean = bid.offer_is_clean && covers_its_disks});
  for (const auto& done : closers) done();
}

// The winner's ballot also serves the readers that were behind it then, as far as the first writer.
void Leases::grant_share(Lease& lease, RequestId winner, const Bid& bid) {
  std::vector<RequestId> readers{winner};
  const NamedDisks written = member_->ledger().find(bid.lease)->named_disks();
  for (const RequestId id : lease.presenters.empty() ? lease.queue : lease.presenters) {
    const AcquireRequest& asked = requests_.at(id).asked;
    if (!asked.shared || asked.presents != 0 || id > lease.claim_covers) break;
    const DiskSet disks = image_disks_of(id);
    if (id != winner && !asked.on_winning && (disks & ~bid.image_disks).none() &&
        (written | NamedDisks{disks}) == written)
      readers.push_back(id);
  }
  for (const RequestId id : readers) {
    // An earlier reader's callback may have cancelled this one, or told the host to leave.
    if (shut_ || !is_pending(id)) continue;
    shares_->add_reader(bid.lease, bid.generation, image_disks_of(id), requests_.at(id).asked.pid,
                        requests_.at(id).asked.user);
    move(bid.lease, lease, State::kShared);
    withdraw(id)({AcquireResult::Outcome::kGranted, bid.generation});
  }
}

// An unmapped holder may write to any array that has a lock disk, so also to one that gets its
// first during the holding. A takeover would otherwise not wait for that array. A holder whose disk
// has left becomes unmapped, and its entry must say so before another disk gets that number.
void Leases::follow_the_places() {
  const Step& step = disks_.step();
  if (step.places.none()) return;
  const auto has_lost_a_disk = [&](DiskSet named) {
    return (named & ~step.places).any() && scheduler_.defends("a-holder-outlives-its-disk");
  };
  const auto names_the_rest = [&](DiskSet named) {
    return step.moving.any() && !step.leaving && (step.places & ~step.moving & ~named).none() &&
           scheduler_.defends("unmapped-leases-cover-new-disks");
  };
  const auto must_widen = [&](DiskSet named, bool mapped) {
    return (step.places & ~named).any() &&
           (has_lost_a_disk(named) || (!mapped && names_the_rest(named)));
  };
  for (auto& [name, lease] : leases_) {
    lease.changed.notify();  // A bid may have to begin again.
    if (lease.is_held() && must_widen(lease.image_disks, lease.is_mapped)) {
      lease.image_disks |= step.places;
      lease.is_mapped = false;
      note(name, lease);
    } else if (lease.state == State::kShared && must_widen(shares_->image_disks(name).all, false)) {
      shares_->add_image_disks(name, step.places);
    } else {
      continue;
    }
    Entry entry = *member_->ledger().find(name);
    entry.image_disks |= step.places;
    member_->write(entry);
  }
}

Leases::Lease* Leases::held_alone(const std::string& name) {
  const auto found = leases_.find(name);
  return found != leases_.end() && found->second.is_held() ? &found->second : nullptr;
}

bool Leases::holds(const std::string& name, Generation generation) {
  if (shares_ && shares_->has_reader(name)) return shares_->generation(name) == generation;
  const Lease* const lease = held_alone(name);
  return lease != nullptr && lease->holder.generation == generation;
}

void Leases::keep_until(const std::string& name, Generation generation, std::string what) {
  const auto found = leases_.find(name);
  if (found == leases_.end() || found->second.state == State::kNone) return;
  Lease& lease = found->second;
  const bool shared = lease.state == State::kShared;
  if (generation != (shared ? shares_->generation(name) : lease.holder.generation)) return;
  if (lease.state == State::kHeld) {
    move(name, lease, State::kEnding);
    Entry entry = *member_->ledger().find(name);
    entry.phase = Phase::kEnding;
    member_->write(entry);
  }
  if (lease.is_kept_by_mount()) lease.holder_ended = scheduler_.now();
  lease.kept_until = std::move(what);
}

// Multipath acknowledges a write that it has sent again, and the first copy ends only with a drain.
bool Leases::may_have_strays(const Lease& lease, DiskSet image_disks, ImageWrites writes) const {
  if (writes == ImageWrites::kAborted) return image_disks.any();
  return std::ranges::any_of(places_in(disks_.image_arrays().of(image_disks)), [&](size_t place) {
    const Time broke = disks_[place].disk().last_path_break();
    return broke > lease.holder_began && !disks_[place].drained_since(broke);
  });
}

Result<> Leases::release(const std::string& name, ImageWrites writes, std::function<void()> done) {
  if (shares_ && shares_->has_reader(name)) {
    release_share(name, writes, std::move(done));
    return {};
  }
  Lease* const lease = held_alone(name);
  if (lease == nullptr) return failure("this host does not hold that lease");
  if (may_have_strays(*lease, lease->image_disks, writes)) {
    scheduler_.reached("leases: drained for a holder that died");
    strays_->add(name, lease->holder, {lease->image_disks}, std::exchange(done, [] {}));
  }
  if (lost_ && lost_->parks(name)) {
    keep_parked(name, *lease, std::move(done));
    return {};
  }
  move(name, *lease, strays_->find(name) != nullptr ? State::kDraining : State::kReleasing);
  await_write(*lease, std::move(done));
  return {};
}

// A reader may write, as the guests on a cluster file system do, so a dead one is drained for.
void Leases::drain_for_reader(const std::string& name, ImageWrites writes,
                              std::function<void()>& done) {
  const NamedDisks image_disks = shares_->image_disks(name);
  if (may_have_strays(leases_.at(name), image_disks.all, writes)) {
    scheduler_.reached("shares: drained for a reader that died");
    Holder reader = member_->as_holder(shares_->generation(name), true);
    reader.pid = member_->ledger().find(name)->pid;
    strays_->add(name, std::move(reader), image_disks, std::exchange(done, [] {}));
  }
}

void Leases::release_share(const std::string& name, ImageWrites writes,
                           std::function<void()> done) {
  drain_for_reader(name, writes, done);
  leases_.at(name).kept_until.clear();
  shares_->release(name, std::move(done));
}

void Leases::on_share_ended(const std::string& name, std::function<void()> done) {
  Lease& lease = leases_.at(name);
  move(name, lease, strays_->find(name) != nullptr ? State::kDraining : State::kReleasing);
  await_write(lease, std::move(done));
}

void Leases::on_strays_changed(const std::string& name, std::vector<std::function<void()>> ended) {
  const auto done = [ended = std::move(ended)] {
    for (const auto& each : ended) each();
  };
  Lease& lease = leases_.at(name);
  // The offer has not been shown as one so far: see Handovers::rest.
  if (lease.state == State::kOffered) return await_write(lease, done);
  if (lease.state != State::kDraining) return done();
  if (strays_->find(name) == nullptr) move(name, lease, State::kReleasing);
  await_write(lease, done);
}

DiskSet Leases::drain_for_clean_offer(Time watched, DiskSet image_disks) {
  if (!scheduler_.defends("clean-offer-drains-first")) watched = kLongAgo;
  DiskSet undrained;
  for (const size_t place : places_in(disks_.image_arrays().of(image_disks))) {
    Time since = watched;
    if (scheduler_.defends("clean-offer-minds-broken-paths"))
      since = std::max(since, disks_[place].disk().last_path_break());
    if (since != kLongAgo) undrained |= disks_.drain_since(since, DiskSet().set(place));
  }
  return undrained;
}

Result<Generation> Leases::offer(const std::string& name, std::function<void()> done, uint32_t user,
                                 bool clean, Tie tie) {
  if (shares_ && shares_->has_reader(name)) {
    drain_for_reader(name, ImageWrites::kEnded, done);
    shares_->offer(name, user, std::move(done));
    return shares_->generation(name);
  }
  Lease* const lease = held_alone(name);
  if (lease == nullptr) return failure("this host does not hold that lease");
  if (may_have_strays(*lease, lease->image_disks, ImageWrites::kEnded))
    strays_->add(name, lease->holder, {lease->image_disks}, std::exchange(done, [] {}));
  handovers_->open_offer(name, {.generation = lease->holder.generation,
                                .user = user,
                                .drained = lease->image_disks,
                                .clean = clean,
                                .tie = tie});
  move(name, *lease, State::kOffered);
  await_write(*lease, std::move(done));
  return lease->holder.generation;
}

bool Leases::close_offer(const std::string& name, Generation generation,
                         std::function<void()> done) {
  if (shares_ && shares_->generation(name) != 0)
    return shares_->close_offer(name, generation, std::move(done));
  if (generation == 0 || offered(name) != generation) return false;
  Lease& lease = leases_.at(name);
  move(name, lease, State::kClosing);
  await_write(lease, std::move(done));
  return true;
}

void Leases::await_write(Lease& lease, std::function<void()> done) {
  lease.when_written.push_back(std::move(done));
  lease.refusal.reset();
  lease.changed.notify();
}

Result<> Leases::publish(const std::string& name, const std::string& value,
                         std::function<void()> done) {
  if (auto checked = check_value(value); !checked) return checked;
  if (held_alone(name) == nullptr) return failure("this host does not hold that lease alone");
  Entry entry = *member_->ledger().find(name);
  if (!member_->write({.lease = name,
                       .state = EntryState::kValue,
                       .generation = entry.generation,
                       .ticket = roster_->clock().next(),
                       .value = value}))
    return failure("this host has no room for the value");
  entry.has_value = true;
  member_->write(entry);
  tasks_.spawn(after_write(std::move(done)));
  return {};
}

Task<> Leases::after_write(std::function<void()> done) {
  co_await scheduler_.yield();
  if (member_ != nullptr) co_await member_->mirror().await_majority(member_->mirror().newest());
  done();
}

}  // namespace tenure
