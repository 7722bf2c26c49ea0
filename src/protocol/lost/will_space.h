#pragma once

#include <map>
#include <set>

#include "protocol/lost/will_sectors.h"

namespace tenure::wills {

// A little of each will is kept for guests that this host answers for already, so that a full will
// can still replace a definition, or take over what its ID's last holder left.
// An unprivileged user's lease gets only spare room, which leaves a quarter free for root's.
enum class Room { kSpare, kNew, kPromised };

// Shares out the sectors of one will:
//
//     slots -->    <-- definitions | index | index
//
// Other hosts write to the slots of a lost item, and such a write can be late. So a slot never
// becomes part of a definition, and one that was inherited is used again only if no other is left.
class WillSpace {
 public:
  explicit WillSpace(uint32_t sectors) : sectors_(sectors) {}

  // Call it first. `is_own` is whether the index is this host's, from before a restart.
  void start_from(const Index& index, bool is_own);
  Slot inherited_slots() const { return inherited_slots_; }
  Slot slots() const { return slots_; }

  // kNoSlot if there is no room. Receipts and trials come from the two ends of a run of slots, so
  // that those of guests that are rescued together make one write.
  enum class Use : uint8_t { kReceipt, kTrial };
  Slot take_slot(Use use, Room room);
  void free_slot(Slot slot, bool inherited);

  // Sets its `first`, if there is room.
  bool place(Blob& body, Room room);
  // For one more item that names it. Each frees it once.
  void share(const Blob& body) { bodies_.emplace(body.first, body.first + body.sectors()); }
  void free(const Blob& body) { bodies_.erase(bodies_.find(body.first)); }

  bool fits_an_index(size_t item_bytes, Room room) const;
  // The place that the last index is not in.
  uint32_t next_index(const Blob& last) const {
    return last.first == indexes() ? indexes() + index_sectors() : indexes();
  }

 private:
  uint32_t index_sectors() const { return sectors_ / 8; }
  uint32_t indexes() const { return sectors_ - 2 * index_sectors(); }
  uint32_t kept_slots(Room room) const { return room != Room::kPromised ? sectors_ / 128 : 0; }
  uint32_t end_of_slots(Room room) const;

  const uint32_t sectors_;
  Slot slots_ = 0;
  Slot inherited_slots_ = 0;
  std::set<Slot> free_;
  std::set<Slot> last_resort_;
  // From first sector to end, highest first.
  std::multimap<uint32_t, uint32_t, std::greater<>> bodies_;
};

}  // namespace tenure::wills
