// What this host holds, as the notebook has it, and how a new daemon carries on from there.

#include "protocol/leases/leases.h"

namespace tenure {

using NoteKind = Notebook::Kind;

void Leases::note(const std::string& name, const Lease& lease) {
  Notebook& notebook = member_->notebook();
  if (!lease.held) return notebook.erase(NoteKind::kHolding, name);
  notebook.put(NoteKind::kHolding, name, *lease.held, lease.image_disks, lease.must_drain);
}

// Every request died with the last daemon, so each bid ends as if it had been cancelled.
std::vector<Kept> Leases::resume() {
  std::vector<Kept> kept = shares_->resume();
  for (auto [name, note] : member_->notebook().inherited(NoteKind::kHolding)) {
    Generation generation = 0;
    DiskSet image_disks;
    bool must_drain = false;
    note.get(generation, image_disks, must_drain);
    adopt(name, generation, false, image_disks);
    if (!must_drain) {
      kept.push_back({name, generation});
    } else if (release(name, ImageWrites::kAborted, [] {})) {
      scheduler_.reached("resume: went on draining for a holder");
    }
  }
  for (const Entry& entry : member_->ledger().entries()) {
    const std::string name(entry.lease);
    const auto [lease, is_new] = leases_.try_emplace(name, scheduler_);
    if (!is_new) continue;
    tasks_.spawn(serve(name));
    if (shares(name) != 0) continue;
    if (entry.is_claim()) scheduler_.reached("resume: withdrew a claim");
    if (offers(name)) kept.push_back({name, offered(name), true});
    await_write(lease->second, [] {});
    if (entry.state != EntryState::kClosing) continue;
    scheduler_.reached("resume: went on closing an offer");
    handovers_->open_offer(name, {entry.generation});
    close_offer(name, entry.generation, [] {});
  }
  return kept;
}

void Leases::await_written(const std::string& name, std::function<void()> done) {
  if (shares_ && shares_->await_drain(name, done)) return;
  const auto found = leases_.find(name);
  if (found != leases_.end() && !found->second.when_written.empty())
    return found->second.when_written.push_back(std::move(done));
  tasks_.spawn(after_write(std::move(done)));
}

}  // namespace tenure
