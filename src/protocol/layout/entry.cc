#include "protocol/layout/entry.h"

namespace tenure {
namespace {

constexpr uint8_t kHasValue = 0x80;

}  // namespace

std::string_view name_of(EntryState state) {
  static constexpr std::array kNames{
      "claiming",       "held",    "waiting",        "offered",        "closing", "spent",
      "claiming-share", "sharing", "awaiting-share", "offering-share", "value",   "watching"};
  return kNames[static_cast<size_t>(state) - 1];
}

void add_to_filter(const Entry& entry, const LeaseKey& key, Filter& filter) {
  const auto add = [&](EntryState state) { filter.add(Filter::positions(key, state)); };
  if (entry.state == EntryState::kValue) return;
  add(entry.is_holding() ? EntryState::kHeld : entry.state);
  if (entry.state == EntryState::kOfferingShare) add(EntryState::kSharing);
  if (entry.taken != 0) add(EntryState::kSpent);
}

void begin_entry_sector(Stamp stamp, Generation floor, size_t count, ExtentBuilder& out) {
  out.begin_sector(stamp).put(floor).put<uint8_t>(count);
}

void encode_entry(const Entry& entry, ExtentBuilder& out) {
  out.put<uint8_t>(static_cast<uint8_t>(entry.state) | (entry.has_value ? kHasValue : 0))
      .put(entry.generation)
      .put<uint64_t>(entry.is_open_offer() ? entry.offered_by | entry.drained.to_ullong() << 32
                                           : entry.ticket)
      .put(entry.taken)
      .put_text(entry.lease);
  if (entry.state == EntryState::kValue) out.put_text(entry.value);
}

Generation decode_entries(SectorView sector, std::vector<Entry>& entries) {
  FieldReader fields(sector);
  const auto floor = fields.get<Generation>();
  for (size_t left = fields.get<uint8_t>(); left > 0; --left) {
    Entry entry;
    // An unknown state counts as a claim, which keeps others out and grants nothing.
    const auto first = fields.get<uint8_t>();
    const uint8_t state = first & ~kHasValue;
    entry.has_value = (first & kHasValue) != 0;
    if (state >= 1 && state <= static_cast<uint8_t>(EntryState::kValue))
      entry.state = static_cast<EntryState>(state);
    entry.generation = fields.get<Generation>();
    entry.ticket = fields.get<Generation>();
    if (entry.is_open_offer()) {
      entry.drained = entry.ticket >> 32;
      entry.offered_by = static_cast<uint32_t>(std::exchange(entry.ticket, entry.generation));
    }
    entry.taken = fields.get<Generation>();
    entry.lease = fields.get_text();
    if (entry.state == EntryState::kValue) entry.value = fields.get_text();
    if (!fields.ok()) break;
    entries.push_back(entry);
  }
  return floor;
}

}  // namespace tenure
