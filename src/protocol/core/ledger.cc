#include "protocol/core/ledger.h"

#include <algorithm>

#include "protocol/layout/layout.h"

namespace tenure {

bool Ledger::put(const Entry& entry, size_t sector) {
  if (entry.is_bequest()) return put_bequest(entry, sector);
  if (entry.state == EntryState::kValue) return put_value(entry, sector);
  if (const auto found = slots_.find(entry.lease); found != slots_.end()) {
    Slot& slot = found->second;
    supersede(slot.entry, entry);
    slot.offers = entry.is_offer() || (slot.offers && entry.state == EntryState::kClaiming);
    slot.entry = entry;
    slot.entry.lease = found->first;
    note_change(slot.sector);
  } else {
    const std::optional<size_t> room = make_room(entry.bytes(), sector);
    if (!room || slots_.size() == kMaxLeasesPerHost) return false;
    add_slot(slots_, entry, *room);
  }
  if (entry.is_in_line()) ++in_line_;
  ++changes_;
  return true;
}

bool Ledger::put_value(const Entry& entry, size_t sector) {
  std::optional<size_t> room;
  if (const auto found = values_.find(entry.lease); found != values_.end()) {
    const Slot& old = found->second;
    if (sectors_[old.sector].free + old.entry.bytes() >= entry.bytes()) room = old.sector;
  }
  if (!room) room = make_room(entry.bytes(), sector);
  if (!room) return false;
  remove_slot(values_, entry.lease);
  add_slot(values_, entry, *room);
  ++changes_;
  return true;
}

bool Ledger::put_bequest(const Entry& entry, size_t sector) {
  const std::optional<size_t> room = find_room(entry.bytes(), sector);
  if (room) add_slot(bequests_, entry, *room);
  return room.has_value();
}

void Ledger::drop_bequests() {
  while (!bequests_.empty()) remove_slot(bequests_, bequests_.begin()->first);
}

bool Ledger::lists_bequests() const {
  return !bequests_.empty() && bequests_.begin()->second.entry.pid == bequests_.size();
}

DiskSet Ledger::bequeathed(std::string_view lease) const {
  const auto found = bequests_.find(lease);
  return found != bequests_.end() ? found->second.entry.image_disks : DiskSet();
}

bool Ledger::drop(std::string_view lease) {
  const Entry* entry = find(lease);
  if (entry == nullptr) return false;
  supersede(*entry, {.state = EntryState::kSpent});
  remove_slot(slots_, lease);
  ++changes_;
  return true;
}

void Ledger::supersede(const Entry& old, const Entry& entry) {
  const bool granted = old.state == EntryState::kHeld || old.is_share();
  // An entry goes back to an ended holder's generation while that holder's writes may land.
  if (granted && (entry.state != old.state || entry.generation < old.generation))
    floor_ = std::max(floor_, old.generation);
  if (entry.state == EntryState::kOffered) floor_ = std::max(floor_, entry.ticket);
  if (old.is_in_line()) --in_line_;
  if (old.has_value && !entry.has_value) remove_slot(values_, old.lease);
}

std::optional<size_t> Ledger::find_room(size_t bytes, size_t first) const {
  size_t index = first;
  while (index < sectors_.size() && sectors_[index].free < bytes) ++index;
  return index < Layout::kAreaSectors ? std::optional(index) : std::nullopt;
}

std::optional<size_t> Ledger::make_room(size_t bytes, size_t first) {
  if (const std::optional<size_t> room = find_room(bytes, first)) return room;
  drop_bequests();
  return find_room(bytes, first);
}

void Ledger::add_slot(Slots& slots, const Entry& entry, size_t sector) {
  auto& [lease, slot] =
      *slots.emplace(entry.lease, Slot{entry, sector, LeaseKey::of(entry.lease)}).first;
  slot.entry.lease = lease;
  slot.entry.value = slot.value = entry.value;
  slot.offers = entry.is_offer();
  if (sectors_.size() <= sector) sectors_.resize(sector + 1);
  sectors_[sector].slots.push_back(&slot);
  sectors_[sector].free -= entry.bytes();
  note_change(sector);
}

void Ledger::remove_slot(Slots& slots, std::string_view lease) {
  const auto found = slots.find(lease);
  if (found == slots.end()) return;
  const Slot& slot = found->second;
  std::erase(sectors_[slot.sector].slots, &slot);
  sectors_[slot.sector].free += slot.entry.bytes();
  note_change(slot.sector);
  slots.erase(found);
}

void Ledger::note_change(size_t sector) {
  if (!std::exchange(sectors_[sector].changed, true)) changed_sectors_.push_back(sector);
}

std::vector<size_t> Ledger::take_changed_sectors() {
  for (const size_t sector : changed_sectors_) sectors_[sector].changed = false;
  return std::exchange(changed_sectors_, {});
}

void Ledger::set_watching(const std::string& lease, bool watching) {
  if (watching) {
    watched_.emplace(lease, LeaseKey::of(lease));
  } else {
    watched_.erase(lease);
  }
}

const Entry* Ledger::find(std::string_view lease) const {
  const auto found = slots_.find(lease);
  return found != slots_.end() ? &found->second.entry : nullptr;
}

size_t Ledger::capacity() const {
  size_t longest = Entry{}.bytes();
  for (const auto& [lease, slot] : slots_) longest = std::max(longest, slot.entry.bytes());
  std::vector<size_t> free(Layout::kAreaSectors, kEntryBytesPerSector);
  std::ranges::transform(sectors_, free.begin(), &Sector::free);
  for (const auto& [lease, slot] : bequests_) free[slot.sector] += slot.entry.bytes();
  size_t fit = size();
  for (const size_t bytes : free) fit += bytes / longest;
  return std::min<size_t>(fit, kMaxLeasesPerHost);
}

bool Ledger::has_offers() const {
  return std::ranges::any_of(slots_, [](const auto& named) {
    return named.second.offers || named.second.entry.is_open_offer();
  });
}

std::vector<Entry> Ledger::entries() const {
  std::vector<Entry> entries;
  entries.reserve(slots_.size());
  for (const auto& [lease, slot] : slots_) entries.push_back(slot.entry);
  return entries;
}

void Ledger::compose(Record& record, ExtentBuilder& area) const {
  const auto in_use = [](const Sector& sector) { return !sector.slots.empty(); };
  record.area_sectors = sectors_.rend() - std::find_if(sectors_.rbegin(), sectors_.rend(), in_use);
  record.changes = changes_;
  record.floor = floor_;
  for (const auto& [lease, key] : watched_)
    record.filter.add(Filter::positions(key, EntryState::kWatching));
  for (size_t i = 0; i < record.area_sectors; ++i) {
    compose_sector(i, record.stamp, area);
    for (const Slot* slot : sectors_[i].slots) {
      add_to_filter(slot->entry, slot->key, record.filter);
      if (slot->offers) record.filter.add(Filter::positions(slot->key, EntryState::kOffered));
    }
  }
}

void Ledger::compose_sector(size_t index, Stamp stamp, ExtentBuilder& out) const {
  // A reader may see an older record with this sector, so the sector carries the floor too.
  begin_entry_sector(stamp, floor_, sectors_[index].slots.size(), out);
  for (const Slot* slot : sectors_[index].slots) encode_entry(slot->entry, out);
}

}  // namespace tenure
