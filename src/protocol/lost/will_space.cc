#include "protocol/lost/will_space.h"

namespace tenure::wills {

void WillSpace::start_from(const Index& index, bool is_own) {
  std::set<Slot> used;
  for (const Item& item : index.items) {
    used.insert({item.receipt, item.trial});
    if (item.body.bytes != 0) bodies_[item.body.first] = item.body.first + item.body.sectors();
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

// Leases alone cannot take all the room from definitions.
Slot WillSpace::take_slot() {
  const uint32_t most =
      std::min(sectors_ * 9 / 16, bodies_.empty() ? sectors_ : bodies_.rbegin()->first);
  if (free_.empty() && slots_ < most) return slots_++;
  std::set<Slot>& slots = free_.empty() ? last_resort_ : free_;
  return slots.empty() ? kNoSlot : slots.extract(slots.begin()).value();
}

void WillSpace::free_slot(Slot slot, bool inherited) {
  if (slot != kNoSlot) (inherited ? last_resort_ : free_).insert(slot);
}

bool WillSpace::place(Blob& body) {
  uint32_t gap_end = indexes();
  for (const auto& [first, end] : bodies_) {
    if (end + body.sectors() <= gap_end) break;
    gap_end = first;
  }
  if (slots_ + body.sectors() > gap_end) return false;
  body.first = gap_end - body.sectors();
  bodies_[body.first] = gap_end;
  return true;
}

bool WillSpace::fits_an_index(size_t item_bytes) const {
  constexpr size_t kOverhead = 8;
  return most_compressed(item_bytes + kOverhead) <= index_sectors() * kPayloadBytes;
}

}  // namespace tenure::wills
