#include "protocol/hosts/bad_slots.h"

#include <algorithm>

#include "protocol/hosts/rings.h"

namespace tenure {
namespace {

// An unreadable sector reads as one repeated byte, whatever is written to it. So may a lost one.
bool is_filler(SectorView sector) {
  return std::ranges::all_of(sector, [&](uint8_t byte) { return byte == sector.front(); });
}

}  // namespace

// A host that finds a slot bad also renews in the next, which must then show it.
std::optional<SectorNo> BadSlots::only_bad_slot(const Reading& reading, HostId id,
                                                size_t place) const {
  std::optional<SectorNo> bad;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const SectorNo sector = disks_.layout().pulse(id, slot);
    if (reading.intact(sector)[place]) continue;
    if (bad) return std::nullopt;
    bad = sector;
  }
  return bad;
}

DiskSet BadSlots::look_at(const Reading& reading, HostId id, const Renewals& renewals) {
  const Timers& timers = disks_.timers();
  DiskSet telling = whole_rings(reading, disks_.layout(), id);
  for (const size_t place : places_in(reading.answered())) {
    const std::optional<SectorNo> bad = only_bad_slot(reading, id, place);
    if (!bad || is_filler(reading.copy(place, *bad))) {
      watches_.erase({id, place});
      continue;
    }
    const SectorView bytes = reading.copy(place, *bad);
    Sighting sighting{*bad, Bytes(bytes.begin(), bytes.end())};
    Watch& watch = watches_[{id, place}];
    if (sighting != watch.last) watch = {std::move(sighting), disks_.scheduler().now()};
    // If the slot drops its writes, the next one lacks the last pulse, which came within an expiry.
    const Time still_from = reading.started() - timers.fence_with_drift();
    if (watch.since <= still_from &&
        renewals.newest() <= still_from - timers.expiry - drift_allowance(timers.expiry)) {
      disks_.scheduler().reached("roster: a bad slot stood still");
      telling.set(place);
    }
  }
  return telling;
}

}  // namespace tenure
