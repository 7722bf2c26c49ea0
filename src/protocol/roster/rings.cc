#include "protocol/roster/rings.h"

namespace tenure {

std::vector<HostId> ids_in_group(const Layout& layout, uint32_t group) {
  std::vector<HostId> ids;
  const HostId last = std::min(layout.last_in(group), layout.open_ids());
  for (HostId id = layout.first_in(group); id <= last; ++id) ids.push_back(id);
  return ids;
}

Ranges& add_notices(Ranges& ranges, const Layout& layout, std::span<const HostId> ids) {
  for (const HostId id : ids) ranges.add({layout.notice_page(id)});
  return ranges;
}

Ranges& add_records(Ranges& ranges, const Layout& layout, std::span<const HostId> ids) {
  for (const HostId id : ids) ranges.add({layout.record(id)});
  return ranges;
}

Ranges& add_rings(Ranges& ranges, const Layout& layout, std::span<const HostId> ids, size_t slots) {
  for (size_t slot = 0; slot < slots; ++slot) {
    for (const HostId id : ids) ranges.add({layout.pulse(id, slot)});
  }
  return ranges;
}

DiskSet whole_rings(const Reading& reading, const Layout& layout, HostId id) {
  DiskSet disks = reading.answered();
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
    disks &= reading.intact(layout.pulse(id, slot));
  return disks;
}

DiskSet rings_short_of_a_slot(const Reading& reading, const Layout& layout, HostId id) {
  DiskSet one_bad;
  DiskSet two_bad;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const DiskSet bad = reading.answered() & ~reading.intact(layout.pulse(id, slot));
    two_bad |= one_bad & bad;
    one_bad |= bad;
  }
  return one_bad & ~two_bad;
}

DiskSet rings_behind(const Reading& reading, const Layout& layout, HostId id, Stamp stamp) {
  DiskSet disks = whole_rings(reading, layout, id);
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
    disks &= ~reading.at_least(layout.pulse(id, slot), stamp);
  return disks;
}

}  // namespace tenure
