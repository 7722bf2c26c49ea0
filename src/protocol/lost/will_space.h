#pragma once

#include <map>
#include <set>

#include "protocol/lost/will_sectors.h"

namespace tenure::wills {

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

  // kNoSlot if there is no room.
  Slot take_slot();
  void free_slot(Slot slot, bool inherited);

  // Sets its `first`, if there is room.
  bool place(Blob& body);
  void free(const Blob& body) { bodies_.erase(body.first); }

  bool fits_an_index(size_t item_bytes) const;
  // The place that the last index is not in.
  uint32_t next_index(const Blob& last) const {
    return last.first == indexes() ? indexes() + index_sectors() : indexes();
  }

 private:
  uint32_t index_sectors() const { return sectors_ / 8; }
  uint32_t indexes() const { return sectors_ - 2 * index_sectors(); }

  const uint32_t sectors_;
  Slot slots_ = 0;
  Slot inherited_slots_ = 0;
  std::set<Slot> free_;
  std::set<Slot> last_resort_;
  std::map<uint32_t, uint32_t, std::greater<>> bodies_;  // From first sector to end, highest first.
};

}  // namespace tenure::wills
