// What this host holds, as the notebook has it, and how a new daemon carries on from there.

#include "protocol/requests/leases.h"

namespace tenure {

using NoteKind = Notebook::Kind;
using State = LeaseState;

void Leases::note(const std::string& name, const Lease& lease) {
  Notebook& notebook = member_->notebook();
  if (!lease.is_held()) return notebook.erase(NoteKind::kHolding, name);
  notebook.put(NoteKind::kHolding, name, lease.holder.generation, lease.image_disks,
               lease.holder.pid, lease.user, lease.is_reserved, lease.took_back, lease.is_alias,
               lease.reserved_as, lease.is_for_the_invited, lease.is_mapped);
}

// Each lease starts in the state that the notes show. Every request died with the last daemon, so
// each bid ends as if it had been cancelled.
std::vector<Kept> Leases::resume() {
  std::vector<Kept> kept = shares_->resume();
  strays_->resume();
  const Generation ring_from =
      scheduler_.defends("restart-rings-only-for-new-grants")
          ? roster_->clock().at(scheduler_.now() - 2 * disks_.timers().fence)
          : 0;
  for (auto [name, note] : member_->notebook().inherited(NoteKind::kHolding)) {
    Lease& lease = find_or_add(name);
    lease.state = State::kHeld;
    lease.holder = member_->as_holder(0);
    note.get(lease.holder.generation, lease.image_disks, lease.holder.pid, lease.user,
             lease.is_reserved, lease.took_back, lease.is_alias, lease.reserved_as,
             lease.is_for_the_invited, lease.is_mapped);
    kept.push_back({name, lease.holder.generation});
    // Just after a handover, an entry is stored without its process.
    if (Entry entry = *member_->ledger().find(name); entry.taken != 0 && entry.pid == 0) {
      entry.pid = lease.holder.pid;
      member_->write(entry);
    }
    // The last daemon's ring may have died with it.
    if (lease.holder.generation > ring_from) watches_.ring(name);
  }
  for (const Entry& entry : member_->ledger().entries()) {
    const std::string name(entry.lease);
    Lease& lease = find_or_add(name);
    if (lease.is_held()) continue;
    lease.state = resumed_state(entry);
    lease.holder_ended = scheduler_.now();
    if (lease.state == State::kShared) continue;
    if (entry.is_claim()) scheduler_.reached("resume: withdrew a claim");
    if (lease.state == State::kOffered) {
      kept.push_back({name, offered(name), true});
      watches_.ring(name);
    }
    if (lease.state == State::kClosing) {
      scheduler_.reached("resume: went on closing an offer");
      handovers_->open_offer(name, {.generation = entry.generation, .drained = entry.image_disks});
    }
    await_write(lease, [] {});
  }
  start_wills();
  return kept;
}

// For a lease that is not held alone.
LeaseState Leases::resumed_state(const Entry& entry) const {
  const std::string name(entry.lease);
  if (shares_->generation(name) != 0) return State::kShared;
  if (offered(name) != 0) return State::kOffered;
  if (entry.state == EntryState::kClosing) return State::kClosing;
  return strays_->find(name) != nullptr ? State::kDraining : State::kReleasing;
}

void Leases::await_written(const std::string& name, std::function<void()> done) {
  if (strays_ && strays_->await(name, done)) return;
  const auto found = leases_.find(name);
  if (found != leases_.end() && !found->second.when_written.empty())
    return found->second.when_written.push_back(std::move(done));
  tasks_.spawn(after_write(std::move(done)));
}

}  // namespace tenure
