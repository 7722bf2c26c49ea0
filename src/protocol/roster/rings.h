#pragma once

#include <span>

#include "protocol/io/reading.h"
#include "protocol/layout/pulse.h"

// Reading other hosts' rings of pulses.

namespace tenure {

// The open ones.
std::vector<HostId> ids_in_group(const Layout& layout, uint32_t group);

// These add to `ranges`, for IDs in rising order. Call them in the order of the layout.
Ranges& add_notices(Ranges& ranges, const Layout& layout, std::span<const HostId> ids);
Ranges& add_records(Ranges& ranges, const Layout& layout, std::span<const HostId> ids);
Ranges& add_rings(Ranges& ranges, const Layout& layout, std::span<const HostId> ids,
                  size_t slots = Layout::kPulseSlots);

// The disks on which every slot of the ID's ring was read, and is intact. On any other, the newest
// pulse is unknown.
DiskSet whole_rings(const Reading& reading, const Layout& layout, HostId id);
// The others on which that holds for all slots but one.
DiskSet rings_short_of_a_slot(const Reading& reading, const Layout& layout, HostId id);
// Of the whole rings, those in which every pulse is older than `stamp`.
DiskSet rings_behind(const Reading& reading, const Layout& layout, HostId id, Stamp stamp);

}  // namespace tenure
