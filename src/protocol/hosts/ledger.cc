#include "protocol/hosts/ledger.h"

#include <algorithm>

#include "protocol/layout/layout.h"

namespace tenure {

bool Ledger::put(const Entry& entry) {
  auto found = slots_.find(entry.lease);
  if (found == slots_.end()) {
    const auto fits = [&](const Sector& sector) { return sector.free >= entry.bytes(); };
    const auto index = static_cast<size_t>(std::ranges::find_if(sectors_, fits) - sectors_.begin());
    if (index == Layout::kAreaSectors || slots_.size() == kMaxLeasesPerHost) return false;
    if (index == sectors_.size()) sectors_.emplace_back();
    found = slots_.emplace(entry.lease, Slot{.sector = index}).first;
    sectors_[index].slots.push_back(&found->second);
    sectors_[index].free -= entry.bytes();
  }
  Slot& slot = found->second;
  slot.entry = entry;
  slot.entry.lease = found->first;
  slot.positions = Filter::positions(LeaseKey::of(entry.lease), entry.state);
  ++changes_;
  return true;
}

bool Ledger::drop(const std::string& lease) {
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

void Ledger::compose(Record& record, ExtentBuilder& area) const {
  const auto in_use = [](const Sector& sector) { return !sector.slots.empty(); };
  record.area_sectors = sectors_.rend() - std::find_if(sectors_.rbegin(), sectors_.rend(), in_use);
  record.changes = changes_;
  record.floor = floor_;
  for (size_t i = 0; i < record.area_sectors; ++i) {
    // A reader may see an older record with this sector, so the sector carries the floor too.
    begin_entry_sector(record.stamp, floor_, sectors_[i].slots.size(), area);
    for (const Slot* slot : sectors_[i].slots) {
      encode_entry(slot->entry, area);
      record.filter.add(slot->positions);
    }
  }
}

}  // namespace tenure
