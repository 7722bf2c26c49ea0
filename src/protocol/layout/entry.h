#pragma once

// The sectors of a host's area: one entry for each lease that it holds, claims, offers or queues
// for. A value has an entry of its own, because it may outgrow the sector that the lease's must
// stay in.

#include <string_view>
#include <vector>

#include "protocol/layout/filter.h"
#include "protocol/layout/layout.h"
#include "protocol/layout/named_disks.h"
#include "protocol/layout/sector.h"

namespace tenure {

// How far a holding has come: an entry in state kHeld or kSharing.
enum class Phase : uint8_t {
  kGranted = 0,
  kTaking = 1,  // Its ballot is won. The grant waits, or has only just returned.
  kEnding = 2,  // Its holder has ended, and its host cannot yet prove that the writes have.
  // Its holders have ended. It keeps out only those who would meet their writes: see DrainDuties.
  kAbandoned = 3,
};

// What a presenter's claim stands in the place of, on the giver's host, until its ballot is won.
// Such a claim cannot have been granted, so it keeps the offer's generation and process ID.
// A holding in Phase::kEnding has kOffer if it waits only for earlier holders' writes.
enum class Covers : uint8_t {
  kNothing = 0,
  kOffer = 1,
  kEnding = 2,  // An offer that shows as a holding, until its giver's writes have ended.
};

struct Entry {
  std::string_view lease;
  EntryState state = EntryState::kClaiming;
  Generation generation = 0;  // Proposed while claiming, and 0 while waiting.
  // When the host first asked, which orders the queue. For a value, when it was published.
  // For a writer's offer, its *date*: whoever takes it is granted a higher generation.
  Generation ticket = 0;
  Generation taken = 0;    // The offer that the host took, for as long as that may still be open.
  bool has_value = false;  // The area also has a kValue entry with this generation.
  std::string_view value;  // Only in a kValue entry.
  // These two are stored in place of an open offer's ticket, which reads back as its generation
  // or its date.
  uint64_t offered_by = 0;  // Only a share's has an upper half, which is stored beside `pid`.
  DiskSet drained;  // The giver's image disks, on which every earlier holder's writes have ended.
  Phase phase = Phase::kGranted;
  // Where its holders write, or will once it is granted.
  DiskSet image_disks = DiskSet((1U << kMaxDisks) - 1);
  uint32_t pid = 0;  // Stored in place of `taken`, which is seldom set for more than a second.
  // These two are stored in place of an abandoned entry's ticket, in the same way.
  DiskSet undrained;  // Those of `image_disks` on which its writes may still land.
  DiskSet connected;  // Those of `undrained` to which its host may still deliver some.
  Covers covers = Covers::kNothing;
  bool clean = false;  // Of an open offer, and stored beside `drained`: see Node::offer_clean.
  uint16_t tie = 0;    // The same: see Tie.
  // As in NamedDisks. It is stored beside `pid`, or in place of a share's `tie`. If its place is in
  // use, it reads back as all of `image_disks`, which can only add to a drain.
  DiskSet disputed;

  bool operator==(const Entry&) const = default;

  NamedDisks named_disks() const { return {image_disks, disputed}; }
  void name_disks(const NamedDisks& named) {
    image_disks = named.all;
    disputed = named.disputed;
  }

  bool is_abandoned() const { return phase == Phase::kAbandoned; }
  bool has_ended() const { return phase == Phase::kEnding || is_abandoned(); }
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
    return state == EntryState::kWaiting || state == EntryState::kAwaitingShare ||
           state == EntryState::kAwaitingDrain;
  }
  bool is_a_readers() const {
    return is_share() || state == EntryState::kClaimingShare || state == EntryState::kAwaitingShare;
  }

  // Whether it is a claim that may have been granted, or may never be.
  bool is_undecided() const { return is_claim() || phase == Phase::kTaking; }

  // Where a dead host's writes under it may not have ended. A grant returns before its entry is
  // marked held, so a claim counts too.
  DiskSet unended_writes() const {
    if (is_abandoned()) return undrained;
    return is_claim() || is_holding() || is_share() ? image_disks : DiskSet();
  }

  // See core/bequests.h. Like a value, it is a second entry for its lease, and is in no filter.
  // It has no generation, and its `pid` says how many there are.
  bool is_bequest() const { return state == EntryState::kValue && pid != 0; }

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
std::string_view name_of(Phase phase);

void sort_by_name(std::vector<Entry>& entries);
// One lease's, among entries that are so sorted.
std::span<const Entry> entries_named(std::span<const Entry> entries, std::string_view lease);

// Sets the bits by which others find the entry.
void add_to_filter(const Entry& entry, const LeaseKey& key, Filter& filter);

// Follow it with `count` calls of encode_entry.
void begin_entry_sector(Stamp stamp, Generation floor, size_t count, ExtentBuilder& out);
void encode_entry(const Entry& entry, ExtentBuilder& out);

// Appends the entries, whose names and values point into the sector, and returns the sector's
// floor.
//
// Most grants and releases write no sector, as their record's filter tells of them. Given that
// filter, a claim that it lacks has become a holding, and a holding that it lacks has gone.
Generation decode_entries(SectorView sector, std::vector<Entry>& entries,
                          const Filter* later = nullptr);

}  // namespace tenure
