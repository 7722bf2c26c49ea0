#include "protocol/core/shares.h"

namespace tenure {

const Shares::Share& Shares::find(const std::string& lease) const {
  static const Share kNone;
  const auto found = shares_.find(lease);
  return found != shares_.end() ? found->second : kNone;
}

Generation Shares::generation(const std::string& lease) const { return find(lease).generation; }

bool Shares::has_reader(const std::string& lease) const { return find(lease).readers > 0; }

bool Shares::in_use(const std::string& lease) const {
  const Share& share = find(lease);
  return share.readers + share.offers > 0;
}

void Shares::add_reader(const std::string& lease, Generation generation, DiskSet image_disks,
                        uint32_t pid, uint32_t user) {
  Share& share = shares_[lease];
  share.generation = generation;
  share.image_disks |= {image_disks};
  share.users.insert(user);
  ++share.readers;
  note(lease);
  const Entry& old = *member_.ledger().find(lease);
  Entry entry = old;
  // An entry has room for one process, and which of several is left later is not known here.
  if (entry.pid != pid) entry.pid = 0;
  if (entry != old) member_.write(entry);
}

void Shares::note(const std::string& lease) {
  const Share& share = find(lease);
  if (share.generation == 0) return member_.notebook().erase(Notebook::Kind::kShare, lease);
  member_.notebook().put(Notebook::Kind::kShare, lease, share.generation, share.image_disks.all,
                         share.readers, share.offers, share.closing > 0, share.takers.code,
                         share.image_disks.disputed);
}

std::vector<Kept> Shares::resume() {
  std::vector<Kept> kept;
  for (auto [lease, noted] : member_.notebook().inherited(Notebook::Kind::kShare)) {
    Share& share = shares_[lease];
    bool closing = false;
    noted.get(share.generation, share.image_disks.all, share.readers, share.offers, closing,
              share.takers.code, share.image_disks.disputed);
    share.is_inherited = true;
    kept.insert(kept.end(), share.readers, {lease, share.generation, false});
    kept.insert(kept.end(), share.offers, {lease, share.generation, true});
    if (!closing) continue;
    ++share.offers;
    tasks_.spawn(close(lease, [] {}));
  }
  return kept;
}

void Shares::release(const std::string& lease, Done done) {
  --shares_.at(lease).readers;
  end_if_unused(lease, std::move(done));
}

bool Shares::may_present(const std::string& lease, uint32_t user) const {
  return user == 0 || (find(lease).offers > 0 && find(lease).takers.include(user));
}

bool Shares::may_hope_to_present(const std::string& lease, uint32_t user) const {
  return may_present(lease, user) || find(lease).is_inherited || find(lease).users.contains(user);
}

void Shares::offer(const std::string& lease, uint32_t user, Done done) {
  Share& share = shares_.at(lease);
  if (share.offers == 0) share.takers = {ShareTakers::kPrivileged};
  share.takers.add(user);
  --share.readers;
  ++share.offers;
  show_offers(lease);
  tasks_.spawn(offered(std::move(done)));
}

Task<> Shares::offered(Done done) {
  co_await disks_.scheduler().yield();
  co_await member_.mirror().await_majority(member_.mirror().newest());
  member_.vouch();
  done();
}

bool Shares::close_offer(const std::string& lease, Generation generation, Done done) {
  if (find(lease).offers == 0 || find(lease).generation != generation) return false;
  tasks_.spawn(close(lease, std::move(done)));
  return true;
}

// Writers act on one disk's word that the entry is gone. By then no majority may show the offer.
Task<> Shares::close(std::string lease, Done done) {
  Share& share = shares_.at(lease);
  --share.offers;
  ++share.closing;
  show_offers(lease);
  co_await member_.mirror().await_durable(member_.mirror().newest());
  --share.closing;
  end_if_unused(lease, std::move(done));
}

void Shares::show_offers(const std::string& lease) {
  note(lease);
  Entry entry = *member_.ledger().find(lease);
  const EntryState state =
      shares_.at(lease).offers > 0 ? EntryState::kOfferingShare : EntryState::kSharing;
  const DiskSet drained = state == EntryState::kOfferingShare ? image_disks(lease).all : DiskSet();
  const uint64_t takers = state == EntryState::kOfferingShare ? find(lease).takers.code : 0;
  if (entry.state == state && entry.drained == drained && entry.offered_by == takers) return;
  entry.offered_by = takers;
  entry.state = state;
  entry.drained = drained;
  member_.write(entry);
}

void Shares::end_if_unused(const std::string& lease, Done done) {
  note(lease);
  if (in_use(lease) || find(lease).closing > 0) return tasks_.spawn(soon(std::move(done)));
  shares_.erase(lease);
  note(lease);
  on_ended_(lease, std::move(done));
}

Task<> Shares::soon(Done done) {
  co_await disks_.scheduler().yield();
  done();
}

}  // namespace tenure
