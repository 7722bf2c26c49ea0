#include "protocol/lost/migrations.h"

namespace tenure::wills {
namespace {

constexpr Notebook::Kind kNote = Notebook::Kind::kWill;

std::string leaving_note(const std::string& lease) { return "leaving " + lease; }
std::string giver_note(const std::string& lease) { return "giver " + lease; }
std::string arrived_note(const std::string& lease) { return "arrived " + lease; }

}  // namespace

void Migrations::start(const Holdings& kept) {
  for (auto [key, note] : member_.notebook().inherited(kNote)) {
    const std::string lease = key.substr(key.find(' ') + 1);
    if (key == leaving_note(lease) && kept.contains(lease)) leaving_.insert(lease);
    HostId giver = 0;
    note.get(giver);
    if (key == giver_note(lease)) note_giver(lease, giver);
    if (key == arrived_note(lease)) tasks_.spawn(sign(lease, giver));
  }
}

void Migrations::keep_listed(const std::string& lease, bool keeps) {
  if (keeps) {
    leaving_.insert(lease);
    member_.notebook().put(kNote, leaving_note(lease), true);
  } else if (leaving_.erase(lease) > 0) {
    member_.notebook().erase(kNote, leaving_note(lease));
  }
}

void Migrations::note_giver(const std::string& lease, HostId giver) {
  if (giver != 0) {
    member_.notebook().put(kNote, giver_note(lease), givers_[lease] = giver);
  } else if (givers_.erase(lease) > 0) {
    member_.notebook().erase(kNote, giver_note(lease));
  }
}

void Migrations::note_arrival(const std::string& lease) {
  if (givers_.contains(lease)) tasks_.spawn(sign(lease, givers_.at(lease)));
  note_giver(lease, 0);
}

// The giver may drop the item meanwhile, and use its slot again. A receipt names its item, and the
// slot can have no other until the giver has a verdict or another guest has left it.
Task<> Migrations::sign(std::string lease, HostId giver) {
  arrived_.insert(lease);
  member_.notebook().put(kNote, arrived_note(lease), giver);
  std::vector<Extent> receipts;
  if (const std::optional<Estates::Whole> will = co_await estates_.read_whole(giver)) {
    for (const Item& item : will->index.items) {
      if (item.lease == lease) receipts.push_back(encode_receipt(cluster_, giver, item));
    }
  }
  co_await scribe_.write(std::move(receipts));
  arrived_.erase(lease);
  member_.notebook().erase(kNote, arrived_note(lease));
  changed_.notify();
}

}  // namespace tenure::wills
