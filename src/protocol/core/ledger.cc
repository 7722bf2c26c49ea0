#include "protocol/core/ledger.h"

#include "protocol/api.h"

#include <algorithm>

#include "protocol/layout/layout.h"

#include "protocol/layout/cohorts.h"

namespace tenure {
namespace {

size_t room_if_spent(const Entry& entry) {
  if (entry.state != EntryState::kSpent) return 0;
  return entry.lease.size() <= kShortNameBytes ? 1 : kLeasesPerSector;
}

}  // namespace

bool Ledger::put(const Entry& entry, size_t sector) {
  if (entry.is_bequest()) return put_bequest(entry, sector);
  if (entry.state == EntryState::kValue) return put_value(entry, sector);
  if (const auto found = items_.find(entry.lease); found != items_.end()) {
    Item& item = found->second;
    const Slot old = item.slot();
    // Each ballot announces a page that it has just written, even if the slot was there before.
    if (entry.is_claim() && !item.entry.is_claim()) unpublished_.rows.set(row_of(item.key));
    supersede(item, entry);
    item.offers = entry.is_offer() || (item.offers && entry.state == EntryState::kClaiming);
    item.entry = entry;
    item.entry.lease = found->first;
    note_change(item.sector);
    if (item.slot() != old) {
      remove_slot(row_of(item.key), old);
      add_slot(row_of(item.key), item.slot());
    }
  } else {
    const std::optional<size_t> room = make_room(entry.bytes(), sector);
    // So that a full host can still run an operator's commands.
    const size_t spare = entry.lease.starts_with(kOwnLeasePrefix) ? 4 : 0;
    if (!room || items_.size() >= kMaxLeasesPerHost + spare) return false;
    add_item(items_, entry, *room);
  }
  if (entry.is_in_line()) ++in_line_;
  spent_room_ += room_if_spent(entry);
  if (entry.is_claim()) ++claims_[row_of(LeaseKey::of(entry.lease))];
  ++changes_;
  return true;
}

bool Ledger::put_value(const Entry& entry, size_t sector) {
  std::optional<size_t> room;
  if (const auto found = values_.find(entry.lease); found != values_.end()) {
    const Item& old = found->second;
    if (sectors_[old.sector].free + old.entry.bytes() >= entry.bytes()) room = old.sector;
  }
  if (!room) room = make_room(entry.bytes(), sector);
  if (!room) return false;
  remove_item(values_, entry.lease);
  add_item(values_, entry, *room);
  ++changes_;
  return true;
}

bool Ledger::put_bequest(const Entry& entry, size_t sector) {
  const std::optional<size_t> room = find_room(entry.bytes(), sector);
  if (room) add_item(bequests_, entry, *room);
  return room.has_value();
}

void Ledger::drop_bequests() {
  while (!bequests_.empty()) remove_item(bequests_, bequests_.begin()->first);
}

bool Ledger::lists_bequests() const {
  return !bequests_.empty() && bequests_.begin()->second.entry.pid == bequests_.size();
}

NamedDisks Ledger::bequeathed(std::string_view lease) const {
  const auto found = bequests_.find(lease);
  return found != bequests_.end() ? found->second.entry.named_disks() : NamedDisks();
}

bool Ledger::drop(std::string_view lease) {
  const auto found = items_.find(lease);
  if (found == items_.end()) return false;
  supersede(found->second, {.state = EntryState::kSpent});
  remove_item(items_, lease);
  ++changes_;
  return true;
}

void Ledger::supersede(const Item& item, const Entry& entry) {
  const Entry& old = item.entry;
  const bool granted = old.state == EntryState::kHeld || old.is_share();
  // An entry goes back to an ended holder's generation while that holder's writes may land.
  if (granted && (entry.state != old.state || entry.generation < old.generation))
    floor_ = std::max(floor_, old.generation);
  if (entry.state == EntryState::kOffered) floor_ = std::max(floor_, entry.ticket);
  if (old.is_in_line()) --in_line_;
  spent_room_ -= room_if_spent(old);
  if (old.is_claim()) --claims_[row_of(item.key)];
  if (old.has_value && !entry.has_value) remove_item(values_, old.lease);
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

void Ledger::add_item(Items& items, const Entry& entry, size_t sector) {
  auto& [lease, item] =
      *items.emplace(entry.lease, Item{entry, sector, LeaseKey::of(entry.lease)}).first;
  item.entry.lease = lease;
  item.entry.value = item.value = entry.value;
  item.offers = entry.is_offer();
  if (sectors_.size() <= sector) sectors_.resize(sector + 1);
  sectors_[sector].items.push_back(&item);
  sectors_[sector].free -= entry.bytes();
  note_change(sector);
  add_slot(row_of(item.key), item.slot());
}

void Ledger::remove_item(Items& items, std::string_view lease) {
  const auto found = items.find(lease);
  if (found == items.end()) return;
  const Item& item = found->second;
  std::erase(sectors_[item.sector].items, &item);
  sectors_[item.sector].free += item.entry.bytes();
  note_change(item.sector);
  const Rows changed = unpublished_.rows;
  remove_slot(row_of(item.key), item.slot());
  if (item.slot_lingers && item.entry.state == EntryState::kHeld) unpublished_.rows = changed;
  items.erase(found);
}

void Ledger::add_slot(size_t row, Slot slot) {
  slots_[row].insert(std::ranges::lower_bound(slots_[row], slot), slot);
  unpublished_.rows.set(row);
}

void Ledger::remove_slot(size_t row, Slot slot) {
  slots_[row].erase(std::ranges::lower_bound(slots_[row], slot));
  unpublished_.rows.set(row);
}

void Ledger::note_change(size_t sector) {
  unpublished_.sectors.set(sector);
  if (!std::exchange(sectors_[sector].changed, true)) changed_sectors_.push_back(sector);
}

std::vector<size_t> Ledger::take_changed_sectors() {
  for (const size_t sector : changed_sectors_) sectors_[sector].changed = false;
  return std::exchange(changed_sectors_, {});
}

void Ledger::set_watching(const std::string& lease, bool watching) {
  const LeaseKey key = LeaseKey::of(lease);
  const Slot slot = Slot::of({.state = EntryState::kWatching}, key, 0);
  if (watching && watched_.emplace(lease, key).second) add_slot(row_of(key), slot);
  if (!watching && watched_.erase(lease) > 0) remove_slot(row_of(key), slot);
}

Rows Ledger::rows_with_claims() const {
  Rows rows;
  for (size_t row = 0; row < Layout::kRows; ++row) rows[row] = claims_[row] > 0;
  return rows;
}

const Entry* Ledger::find(std::string_view lease) const {
  const auto found = items_.find(lease);
  return found != items_.end() ? &found->second.entry : nullptr;
}

size_t Ledger::capacity() const {
  size_t longest = Entry{}.bytes();
  for (const auto& [lease, item] : items_) longest = std::max(longest, item.entry.bytes());
  std::vector<size_t> free(Layout::kAreaSectors, kEntryBytesPerSector);
  std::ranges::transform(sectors_, free.begin(), &Sector::free);
  for (const auto& [lease, item] : bequests_) free[item.sector] += item.entry.bytes();
  size_t fit = size();
  for (const size_t bytes : free) fit += bytes / longest;
  return std::min<size_t>(fit, kMaxLeasesPerHost);
}

bool Ledger::has_offers() const {
  return std::ranges::any_of(items_, [](const auto& named) {
    return named.second.offers || named.second.entry.is_open_offer();
  });
}

std::vector<std::string> Ledger::leases_with_value(std::string_view value) const {
  std::vector<std::string> leases;
  for (const auto& [lease, item] : values_) {
    if (item.value == value) leases.push_back(lease);
  }
  return leases;
}

std::vector<Entry> Ledger::entries() const {
  std::vector<Entry> entries;
  entries.reserve(items_.size());
  for (const auto& [lease, item] : items_) entries.push_back(item.entry);
  return entries;
}

size_t Ledger::sectors_in_use() const {
  const auto in_use = [](const Sector& sector) { return !sector.items.empty(); };
  return sectors_.rend() - std::find_if(sectors_.rbegin(), sectors_.rend(), in_use);
}

void Ledger::add_watches_to(Filter& filter) const {
  for (const auto& [lease, key] : watched_)
    filter.add(Filter::positions(key, EntryState::kWatching));
}

void Ledger::add_sector_to(Filter& filter, size_t index) const {
  for (const Item* item : sectors_[index].items) {
    add_to_filter(item->entry, item->key, filter);
    if (item->offers) filter.add(Filter::positions(item->key, EntryState::kOffered));
    if (item->entry.state == EntryState::kWaiting && in_line_ <= kMostWaitsWithCohorts)
      filter.add(waiting_since(item->key, cohort_of(item->entry.ticket)));
  }
}

void Ledger::compose_sector(size_t index, Stamp stamp, ExtentBuilder& out) const {
  // A reader may see an older record with this sector, so the sector carries the floor too.
  begin_entry_sector(stamp, floor_, sectors_[index].items.size(), out);
  for (const Item* item : sectors_[index].items) encode_entry(item->entry, out);
}

}  // namespace tenure
