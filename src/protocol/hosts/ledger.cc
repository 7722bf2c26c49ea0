#include "protocol/hosts/ledger.h"

#include <algorithm>

#include "protocol/layout/layout.h"

namespace tenure {

bool Ledger::put(const Entry& entry, size_t sector) {
  auto found = slots_.find(entry.lease);
  if (found == slots_.end()) {
    if (sectors_.size() < sector) sectors_.resize(sector);
    const auto fits = [&](const Sector& candidate) { return candidate.free >= entry.bytes(); };
    const auto index = static_cast<size_t>(
        std::find_if(sectors_.begin() + sector, sectors_.end(), fits) - sectors_.begin());
    if (index == Layout::kAreaSectors || slots_.size() == kMaxLeasesPerHost) return false;
    if (index == sectors_.size()) sectors_.emplace_back();
    found =
        slots_.emplace(entry.lease, Slot{.sector = index, .key = LeaseKey::of(entry.lease)}).first;
    sectors_[index].slots.push_back(&found->second);
    sectors_[index].free -= entry.bytes();
  }
  Slot& slot = found->second;
  if (slot.entry.state == EntryState::kHeld && entry.state != EntryState::kHeld)
    floor_ = std::max(floor_, slot.entry.generation);
  slot.entry = entry;
  slot.entry.lease = found->first;

  ++changes_;
  return true;
}

bool Ledger::drop(std::string_view lease) {
  const auto found = slots_.find(lease);
  if (found == slots_.end()) return false;
  const Slot& slot = found->second;
  if (slot.entry.state == EntryState::kHeld) floor_ = std::max(floor_, slot.entry.generation);
  std::erase(sectors_[slot.sector].slots, &slot);
  sectors_[slot.sector].free += slot.entry.bytes();
  slots_.erase(found);
  ++changes_;
  return true;
}

const Entry* Ledger::find(std::string_view lease) const {
  const auto found = slots_.find(lease);
  return found != slots_.end() ? &found->second.entry : nullptr;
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
  record.has_taken = false;
  for (size_t i = 0; i < record.area_sectors; ++i) {
    // A reader may see an older record with this sector, so the sector carries the floor too.
    begin_entry_sector(record.stamp, floor_, sectors_[i].slots.size(), area);
    for (const Slot* slot : sectors_[i].slots) {
      encode_entry(slot->entry, area);
      const EntryState state = slot->entry.state;
      record.filter.add(
          Filter::positions(slot->key, state == EntryState::kOffered ? EntryState::kHeld : state));
      if (slot->entry.taken == 0) continue;
      record.filter.add(Filter::positions(slot->key, EntryState::kSpent));
      record.has_taken = true;
    }
  }
}

}  // namespace tenure
