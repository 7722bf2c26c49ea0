#include "protocol/lost/will_space.h"

namespace tenure::wills {

void WillSpace::start_from(const Index& index, bool is_own) {
  std::set<Slot> used;
  for (const Item& item : index.items) {
    used.insert({item.receipt, item.trial});
    if (item.body.bytes != 0) share(item.body);
  }
  used.erase(kNoSlot);
  const Slot end = used.empty() ? 0 : *used.rbegin() + 1;
  slots_ = std::min<uint32_t>(std::max(end, index.inherited_slots), indexes());
  inherited_slots_ = is_own ? index.inherited_slots : end;
  for (Slot slot = 0; slot < slots_; ++slot) {
    if (!used.contains(slot))
      (is_own && slot < inherited_slots_ ? last_resort_ : free_).insert(slot);
  }
}

// With those that must stay free.
uint32_t WillSpace::end_of_slots(Room room) const {
  return slots_ - free_.size() - last_resort_.size() + kept_slots(room);
}

// Leases alone cannot take all the room from definitions.
Slot WillSpace::take_slot(Use use, Room room) {
  constexpr uint32_t kRun = 32;
  const uint32_t bodies = bodies_.empty() ? indexes() : bodies_.rbegin()->first;
  const uint32_t all = sectors_ * 9 / 16;
  const uint32_t most = std::min(all, bodies);
  if (room == Room::kSpare &&
      (end_of_slots(room) + all / 4 >= all || end_of_slots(room) + indexes() / 4 >= bodies))
    return kNoSlot;
  if (end_of_slots(room) >= most) return kNoSlot;
  if (free_.empty() && slots_ < most) {
    for (uint32_t left = slots_ + 4 * kRun < most ? kRun : 1; left > 0; --left)
      free_.insert(slots_++);
  }
  std::set<Slot>& slots = free_.empty() ? last_resort_ : free_;
  if (slots.empty()) return kNoSlot;
  return slots.extract(use == Use::kReceipt ? slots.begin() : std::prev(slots.end())).value();
}

void WillSpace::free_slot(Slot slot, bool inherited) {
  if (slot != kNoSlot) (inherited ? last_resort_ : free_).insert(slot);
}

bool WillSpace::place(Blob& body, Room room) {
  uint32_t gap_end = indexes();
  for (const auto& [first, end] : bodies_) {
    if (end + body.sectors() <= gap_end) break;
    gap_end = first;
  }
  if (std::max<uint32_t>(slots_, end_of_slots(room)) + body.sectors() > gap_end) return false;
  body.first = gap_end - body.sectors();
  share(body);
  return true;
}

bool WillSpace::fits_an_index(size_t item_bytes, Room room) const {
  constexpr size_t kOverhead = 8;
  const uint32_t kept = kept_slots(room) / 2 + (room == Room::kSpare ? index_sectors() / 4 : 0);
  return most_compressed(item_bytes + kOverhead) <= (index_sectors() - kept) * kPayloadBytes;
}

}  // namespace tenure::wills
