#include "protocol/core/head.h"

namespace tenure {

bool Head::learn(const Reading& reading) {
  const SectorNo sector = layout_->table_note();
  bool is_new = false;
  for (const size_t place : places_in(reading.intact(sector))) {
    is_new |= !notes_[place] || notes_[place]->nonce != nonce_of(reading.copy(place, sector));
    read_at_[place] = reading.started();
    notes_[place] = decode_table_note(reading.copy(place, sector));
  }
  return is_new;
}

DiskSet Head::read_since(Time time) const {
  DiskSet disks;
  for (size_t place = 0; place < kMaxDisks; ++place)
    disks[place] = notes_[place] && read_at_[place] >= time;
  return disks;
}

DiskSet Head::stale_in(const Reading& reading) const {
  const SectorNo flag = layout_->table_flag();
  DiskSet stale = reading.answered();
  for (const size_t place : places_in(reading.intact(flag)))
    stale[place] = !notes_[place] || notes_[place]->nonce != nonce_of(reading.copy(place, flag));
  return stale;
}

std::optional<std::vector<HostId>> Head::unpaged(const Reading& reading, HostId last) const {
  if (stale_in(reading).any()) return std::nullopt;
  std::vector<HostId> ids;
  for (const size_t place : places_in(reading.answered())) {
    if (notes_[place]->unpaged.bytes == NoteBits().bytes) continue;
    for (HostId id = 1; id <= last; ++id) {
      if (notes_[place]->lists(id)) ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace tenure
