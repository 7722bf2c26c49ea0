#include "protocol/layout/entry.h"

#include <algorithm>
#include <utility>

namespace tenure {
namespace {

constexpr uint8_t kStateMask = 0x0f;
constexpr int kPhaseShift = 4;
constexpr uint8_t kHasTaken = 0x40;
constexpr uint8_t kHasValue = 0x80;
// The generation clock takes 2,000 years to get there.
constexpr int kTicketBits = 56;
constexpr uint64_t kTicketMask = (uint64_t{1} << kTicketBits) - 1;
// The image disks follow the ticket, then whether any is disputed, and then what the entry covers.
constexpr uint64_t kHasDispute = uint64_t{1} << 61;
constexpr int kCoversShift = 62;
static_assert(kTicketBits + kMaxDisks < kCoversShift);
constexpr uint64_t kClean = uint64_t{1} << 40;
constexpr int kTieShift = 41;

// An offer and an abandoned entry stand in no queue, and have other uses for the ticket's place.
uint64_t pack_ticket(const Entry& entry) {
  if (entry.is_open_offer()) {
    // A share's offer has no tie, and lists its undisputed disks there.
    const uint64_t tie = entry.is_share() && entry.disputed.any()
                             ? (entry.image_disks & ~entry.disputed).to_ullong()
                             : entry.tie;
    return (entry.offered_by & UINT32_MAX) | entry.drained.to_ullong() << 32 |
           (entry.clean ? kClean : 0) | tie << kTieShift;
  }
  if (entry.is_abandoned()) return entry.undrained.to_ullong() | entry.connected.to_ullong() << 8;
  return entry.ticket & kTicketMask;
}

void unpack_ticket(uint64_t packed, Entry& entry) {
  entry.ticket = entry.is_open_offer() || entry.is_abandoned() ? entry.generation : packed;
  if (entry.is_open_offer()) {
    entry.offered_by = static_cast<uint32_t>(packed);
    entry.drained = packed >> 32;
    entry.clean = (packed & kClean) != 0;
    entry.tie = packed >> kTieShift;
  } else if (entry.is_abandoned()) {
    entry.undrained = packed;
    entry.connected = packed >> 8;
  }
}

// An offer's date is stored beside its process ID, to about a second and never later than it was.
constexpr int kDateShift = 20;

uint64_t pack_pid(const Entry& entry) {
  if (entry.state == EntryState::kOfferingShare) return entry.pid | entry.offered_by >> 32 << 32;
  if (entry.state != EntryState::kOffered) return entry.pid | entry.disputed.to_ullong() << 32;
  const uint64_t date = entry.ticket >> kDateShift;
  return entry.pid | (date <= UINT32_MAX ? date << 32 : 0);
}

void unpack_pid(uint64_t packed, Entry& entry) {
  entry.pid = static_cast<uint32_t>(packed);
  if (!entry.is_open_offer()) entry.disputed &= packed >> 32;
  if (entry.state == EntryState::kOfferingShare) entry.offered_by |= packed >> 32 << 32;
  if (entry.state == EntryState::kOffered)
    entry.ticket = std::max(entry.ticket, packed >> 32 << kDateShift);
}

// An unknown state counts as a claim, which keeps others out and grants nothing.
void unpack_state(uint8_t packed, Entry& entry) {
  const auto state = static_cast<EntryState>(packed & kStateMask);
  if ((state >= EntryState::kClaiming && state <= EntryState::kValue) ||
      state == EntryState::kAwaitingDrain)
    entry.state = state;
  if (state == EntryState::kHeld || state == EntryState::kSharing)
    entry.phase = static_cast<Phase>(packed >> kPhaseShift & 3);
  entry.has_value = (packed & kHasValue) != 0;
}

}  // namespace

std::string_view name_of(EntryState state) {
  static constexpr std::array kNames{
      "claiming", "held",           "waiting",       "offered",        "closing",
      "spent",    "claiming-share", "sharing",       "awaiting-share", "offering-share",
      "value",    "watching",       "awaiting-drain"};
  return kNames[static_cast<size_t>(state) - 1];
}

std::string_view name_of(Phase phase) {
  static constexpr std::array kNames{"granted", "taking", "ending", "abandoned"};
  return kNames[static_cast<size_t>(phase)];
}

void sort_by_name(std::vector<Entry>& entries) { std::ranges::sort(entries, {}, &Entry::lease); }

std::span<const Entry> entries_named(std::span<const Entry> entries, std::string_view lease) {
  return std::ranges::equal_range(entries, lease, {}, &Entry::lease);
}

void add_to_filter(const Entry& entry, const LeaseKey& key, Filter& filter) {
  const auto add = [&](EntryState state) { filter.add(Filter::positions(key, state)); };
  if (entry.state == EntryState::kValue) return;
  add(entry.is_holding() ? EntryState::kHeld : entry.state);
  if (entry.state == EntryState::kOfferingShare) add(EntryState::kSharing);
  // Readers look at no other share.
  if (entry.is_share() && entry.has_ended()) add(EntryState::kHeld);
  if (entry.taken != 0) add(EntryState::kSpent);
}

// Returns whether the entry still stands.
static bool catch_up(Entry& entry, const Filter& filter) {
  if (entry.state != EntryState::kClaiming && entry.state != EntryState::kHeld) return true;
  const LeaseKey key = LeaseKey::of(entry.lease);
  if (!filter.matches(Filter::positions(key, entry.state))) entry.state = EntryState::kHeld;
  return filter.matches(Filter::positions(key, entry.state));
}

void begin_entry_sector(Stamp stamp, Generation floor, size_t count, ExtentBuilder& out) {
  out.begin_sector(stamp).put(floor).put<uint8_t>(count);
}

void encode_entry(const Entry& entry, ExtentBuilder& out) {
  out.put<uint8_t>(static_cast<uint8_t>(entry.state) |
                   static_cast<uint8_t>(entry.phase) << kPhaseShift |
                   (entry.taken != 0 ? kHasTaken : 0) | (entry.has_value ? kHasValue : 0))
      .put(entry.generation)
      .put<uint64_t>(pack_ticket(entry) | entry.image_disks.to_ullong() << kTicketBits |
                     (entry.disputed.any() ? kHasDispute : 0) |
                     uint64_t{static_cast<uint8_t>(entry.covers)} << kCoversShift)
      .put<uint64_t>(entry.taken != 0 ? entry.taken : pack_pid(entry))
      .put_text(entry.lease);
  if (entry.state == EntryState::kValue) out.put_text(entry.value);
}

Generation decode_entries(SectorView sector, std::vector<Entry>& entries, const Filter* later) {
  FieldReader fields(sector);
  const auto floor = fields.get<Generation>();
  for (size_t left = fields.get<uint8_t>(); left > 0; --left) {
    Entry entry;
    const auto flags = fields.get<uint8_t>();
    unpack_state(flags, entry);
    entry.generation = fields.get<Generation>();
    const auto ticket_and_disks = fields.get<uint64_t>();
    unpack_ticket(ticket_and_disks & kTicketMask, entry);
    entry.image_disks = ticket_and_disks >> kTicketBits;
    if ((ticket_and_disks & kHasDispute) != 0) entry.disputed = entry.image_disks;
    if (entry.is_share()) entry.disputed &= ~DiskSet(std::exchange(entry.tie, 0));
    entry.covers = static_cast<Covers>(ticket_and_disks >> kCoversShift);
    if (const auto either = fields.get<uint64_t>(); (flags & kHasTaken) != 0) {
      entry.taken = either;
    } else {
      unpack_pid(either, entry);
    }
    entry.lease = fields.get_text();
    if (entry.state == EntryState::kValue) entry.value = fields.get_text();
    if (!fields.ok()) break;
    if (later == nullptr || catch_up(entry, *later)) entries.push_back(entry);
  }
  return floor;
}

}  // namespace tenure
