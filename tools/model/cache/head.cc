#include "model/cache/head.h"

namespace tenure::model::cache {
namespace {

using Gates = ByGroup<std::optional<bool>>;

void read_gates(Link link, Trip& trip, Gates& gates) {
  for (int group = 0; group < kGroups; ++group) {
    if (link.world.has_gate(group))
      trip.read(link.image.gates[group], gates[group], Rule::kBadGateIsOpen);
  }
}

bool is_open(const Gates& gates, int id) { return gates[group_of(id)].value_or(true); }

Task<> mend(Link link) { co_await refresh_table(link); }

}  // namespace

Task<bool> read_head(Link link, Head assumed, Head& known, Ids& suspects) {
  World& world = link.world;
  std::optional<TableNote>& note = assumed.notes[link.disk];
  if (!world.keeps(Rule::kHeadAfterClaim) && note && world.time.chance(0.5)) {
    suspects |= note->unpaged;
    co_return true;
  }
  // It is one request, which can be held up as a whole.
  if (world.strikes(world.weather.slow_write / 2))
    co_await world.time.sleep(world.time.about(80ms));
  Gates gates;
  std::optional<Nonce> flag;
  std::optional<TableNote> newer;
  Trip trip(link);
  read_gates(link, trip, gates);
  trip.read(link.image.table_flag, flag, Rule::kBadCellIsStale);
  trip.read(link.image.table_note, newer, Rule::kBadCellIsStale);
  if (!co_await trip.finish()) co_return false;

  // A newer note may leave out a host whose pages were announced only after the rows were read.
  if (!world.keeps(Rule::kTableNoteFirst)) note = newer;
  const Ids unpaged = note && note->nonce == flag ? note->unpaged : ~Ids();
  for (int id = 0; id < kIds; ++id) {
    if (!is_open(gates, id)) continue;
    if (unpaged[id] || !assumed.open[group_of(id)]) suspects.set(id);
    known.open.set(group_of(id));
  }
  known.notes[link.disk] = newer;
  if (!known.open.all()) world.reach("a closed gate passed a group");

  const bool is_clear = newer && newer->nonce == flag && newer->unpaged.none();
  if (!is_clear && world.keeps(Rule::kReadersMend) && world.time.chance(0.7))
    link.self.errands.spawn(mend(link));
  co_return true;
}

Task<bool> refresh_table(Link link) {
  Trip flagging(link);
  TableNote note{flagging.write_nonce(link.image.table_flag)};
  const bool waits = link.world.keeps(Rule::kRecordsAfterFlag);
  if (waits && !co_await flagging.finish()) co_return false;
  Gates gates;
  ById<std::optional<Record>> records;
  Trip reading(link);
  read_gates(link, reading, gates);
  for (int id = 0; id < kIds; ++id)
    reading.read(link.image.records[id], records[id], Rule::kBadRecordIsListed);
  const bool has_read = co_await reading.finish();
  if (!waits && !co_await flagging.finish()) co_return false;
  for (int id = 0; id < kIds; ++id)
    note.unpaged[id] = is_open(gates, id) && (!records[id] || records[id]->unpaged);
  if (has_read) Trip(link).write(link.image.table_note, note);
  co_return true;
}

}  // namespace tenure::model::cache
