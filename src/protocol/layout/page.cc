#include "protocol/layout/page.h"

#include <algorithm>

namespace tenure {
namespace {

using Role = Slot::Role;

static_assert(Layout::kAreaSectors == 1 << 10);

uint32_t fingerprint_of(const LeaseKey& key) { return key.high >> 44; }

Role role_of(const Entry& entry) {
  if (entry.taken != 0 || entry.has_ended()) return Role::kAny;
  if (entry.state == EntryState::kWatching) return Role::kWatcher;
  if (entry.is_in_line()) return Role::kInLine;
  return entry.is_a_readers() ? Role::kReader : Role::kAny;
}

}  // namespace

Slot Slot::of(const Entry& entry, const LeaseKey& key, size_t sector) {
  return {key_of(key, role_of(entry)) << 10 | static_cast<uint32_t>(sector)};
}

Slot::Key Slot::key_of(const LeaseKey& key, Role role) {
  return fingerprint_of(key) << 2 | static_cast<uint32_t>(role);
}

bool Slot::may_show(EntryState state) const {
  return role() == Role::kAny || role() == role_of({.state = state});
}

std::span<const Slot> Page::slots_of(const LeaseKey& key) const {
  return std::ranges::equal_range(slots, fingerprint_of(key), {}, &Slot::fingerprint);
}

bool Page::may_show(const LeaseKey& key, EntryState state) const {
  return std::ranges::any_of(slots_of(key), [state](Slot slot) { return slot.may_show(state); });
}

void encode_page(const Page& page, ExtentBuilder& out) {
  out.begin_sector(page.stamp).put(page.floor).put<uint8_t>(page.slots.size());
  for (const Slot slot : page.slots) out.put(slot.bits);
}

Page decode_page(SectorView sector) {
  FieldReader fields(sector);
  Page page{.stamp = stamp_of(sector), .floor = fields.get<Generation>()};
  page.slots.resize(std::min<size_t>(fields.get<uint8_t>(), Page::kMostSlots));
  for (Slot& slot : page.slots) slot.bits = fields.get<uint32_t>();
  return page;
}

}  // namespace tenure
