#pragma once

// The sectors of a host's area: one entry for each lease that it holds, claims, offers or queues
// for. A value has an entry of its own, because it may outgrow the sector that the lease's must
// stay in.

#include <string_view>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

struct Entry {
  std::string_view lease;
  EntryState state = EntryState::kClaiming;
  Generation generation = 0;  // Proposed while claiming, and 0 while waiting.
  // When the host first asked, which orders the queue. For a value, when it was published.
  Generation ticket = 0;
  Generation taken = 0;    // The offer that the host took, for as long as that may still be open.
  bool has_value = false;  // The area also has a kValue entry with this generation.
  std::string_view value;  // Only in a kValue entry.
  // These two are stored in place of an open offer's ticket, which reads back as its generation.
  uint32_t offered_by = 0;
  DiskSet drained;  // The giver's image disks, on which every earlier holder's writes have ended.

  bool is_open_offer() const {
    return state == EntryState::kOffered || state == EntryState::kOfferingShare;
  }
  bool is_offer() const { return state == EntryState::kOffered || state == EntryState::kClosing; }
  // Whether the host holds the lease alone, or offers it.
  bool is_holding() const { return state == EntryState::kHeld || is_offer(); }
  bool is_share() const {
    return state == EntryState::kSharing || state == EntryState::kOfferingShare;
  }
  bool is_claim() const {
    return state == EntryState::kClaiming || state == EntryState::kClaimingShare;
  }
  bool is_in_line() const {
    return state == EntryState::kWaiting || state == EntryState::kAwaitingShare;
  }
  bool is_a_readers() const {
    return is_share() || state == EntryState::kClaimingShare || state == EntryState::kAwaitingShare;
  }

  constexpr size_t bytes() const {
    return 1 + 8 + 8 + 8 + 1 + lease.size() + (state == EntryState::kValue ? 1 + value.size() : 0);
  }
};

inline constexpr size_t kEntryBytesPerSector = kPayloadBytes - 8 - 1;
static_assert(Entry{.state = EntryState::kValue}.bytes() + kMaxLeaseNameBytes + kMaxValueBytes <=
              kEntryBytesPerSector);

// A host has room for kMaxLeasesPerHost leases whose names are no longer than kShortNameBytes.
inline constexpr size_t kLeasesPerSector = kMaxLeasesPerHost / Layout::kAreaSectors;
inline constexpr size_t kShortNameBytes = kEntryBytesPerSector / kLeasesPerSector - Entry{}.bytes();
static_assert(kShortNameBytes == 94, "the manual gives this number");

// A word for people.
std::string_view name_of(EntryState state);

// Sets the bits by which others find the entry.
void add_to_filter(const Entry& entry, const LeaseKey& key, Filter& filter);

// Follow it with `count` calls of encode_entry.
void begin_entry_sector(Stamp stamp, Generation floor, size_t count, ExtentBuilder& out);
void encode_entry(const Entry& entry, ExtentBuilder& out);

// Appends the entries, whose names and values point into the sector, and returns the sector's
// floor.
Generation decode_entries(SectorView sector, std::vector<Entry>& entries);

}  // namespace tenure
