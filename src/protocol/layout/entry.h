#pragma once

// The sectors of a host's area: one entry for each lease that it holds, claims, offers or queues
// for.

#include <string_view>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/layout/sector.h"

namespace tenure {

struct Entry {
  std::string_view lease;
  EntryState state = EntryState::kClaiming;
  Generation generation = 0;  // Proposed while claiming, and 0 while waiting.
  Generation ticket = 0;      // When the host first asked. It orders the queue.

  Generation taken = 0;  // The offer that the host took, for as long as that may still be open.

  // An offer is closed in two steps, and is written as held in between. A real holder's ticket is
  // older than its generation.
  bool is_offer() const {
    return state == EntryState::kOffered || (state == EntryState::kHeld && ticket == generation);
  }
  size_t bytes() const { return 1 + 8 + 8 + 8 + 1 + lease.size(); }
};

inline constexpr size_t kEntryBytesPerSector = kPayloadBytes - 8 - 1;

// Follow it with `count` calls of encode_entry.
void begin_entry_sector(Stamp stamp, Generation floor, size_t count, ExtentBuilder& out);
void encode_entry(const Entry& entry, ExtentBuilder& out);

// Appends the entries, whose names point into the sector, and returns the sector's floor.
Generation decode_entries(SectorView sector, std::vector<Entry>& entries);

}  // namespace tenure
