#include "protocol/layout/entry.h"

namespace tenure {

void begin_entry_sector(Stamp stamp, Generation floor, size_t count, ExtentBuilder& out) {
  out.begin_sector(stamp).put(floor).put<uint8_t>(count);
}

void encode_entry(const Entry& entry, ExtentBuilder& out) {
  out.put(entry.state)
      .put(entry.generation)
      .put(entry.ticket)
      .put(entry.taken)
      .put_text(entry.lease);
}

Generation decode_entries(SectorView sector, std::vector<Entry>& entries) {
  FieldReader fields(sector);
  const auto floor = fields.get<Generation>();
  for (size_t left = fields.get<uint8_t>(); left > 0; --left) {
    Entry entry;
    // An unknown state counts as a claim, which keeps others out and grants nothing.
    const auto state = fields.get<uint8_t>();
    if (state >= 1 && state <= static_cast<uint8_t>(EntryState::kSpent))
      entry.state = static_cast<EntryState>(state);
    entry.generation = fields.get<Generation>();
    entry.ticket = fields.get<Generation>();
    entry.taken = fields.get<Generation>();
    entry.lease = fields.get_text();
    if (!fields.ok()) break;
    entries.push_back(entry);
  }
  return floor;
}

}  // namespace tenure
