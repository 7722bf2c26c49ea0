#include "protocol/io/cells.h"

#include "protocol/io/group_pages.h"

namespace tenure {

Task<bool> Cells::write(size_t place, uint64_t session, std::vector<Extent> extents, Lane lane) {
  if (!may_write(place) || disks_[place].session() != session) co_return false;
  co_return co_await disks_[place].write(std::move(extents), lane);
}

Task<> Cells::deliver(size_t place, uint64_t session, Extent extent, Lane lane) {
  co_await write(place, session, std::vector(1, extent), lane);
}

void Cells::send(size_t place, uint64_t session, Extent extent) {
  tasks_.spawn(deliver(place, session, std::move(extent)));
}

Task<std::optional<Reading>> Cells::read(size_t place, uint64_t session, Ranges ranges, Lane lane) {
  if (session == 0 || disks_[place].session() != session) co_return std::nullopt;
  Reading reading(disks_.cluster(), ranges, scheduler_.now());
  Buffer found = co_await disks_[place].read(std::move(ranges), lane);
  if (!found) co_return std::nullopt;
  reading.add(place, std::move(found));
  co_return reading;
}

Extent Cells::new_flag(SectorNo sector) {
  ExtentBuilder out(disks_.cluster().id, sector);
  encode_flag({scheduler_.random() | 1, date()}, out);
  return out.finish();
}

// A flag that failed may land at any time. With a note, it could then hide later claims.
Task<bool> Cells::write_once(size_t place, uint64_t session, std::vector<Extent> flags, Lane lane) {
  if (co_await write(place, session, flags, lane)) co_return true;
  if (scheduler_.defends("nonce-is-sent-once")) co_return false;
  co_return co_await write(place, session, flags, lane);
}

Task<std::optional<Nonce>> Cells::raise(size_t place, uint64_t session, SectorNo sector,
                                        Lane lane) {
  const std::vector flag{new_flag(sector)};
  if (!co_await write_once(place, session, flag, lane)) co_return std::nullopt;
  co_return flag.front().stamp().version;
}

Task<std::optional<Cells::Nonces>> Cells::raise_flags(size_t place, uint64_t session, Rows rows,
                                                      uint32_t group) {
  Nonces nonces{};
  std::vector<Extent> flags;
  for (size_t row = 0; row < Layout::kRows; ++row) {
    if (rows[row])
      nonces[row] = flags.emplace_back(new_flag(layout_.flag(row, group))).stamp().version;
  }
  if (!co_await write_once(place, session, std::move(flags), Lane::kBallot)) co_return std::nullopt;
  co_return nonces;
}

// It knows of no verdict, since a dead host may have taken an offer that is still open.
Extent Cells::note_of(const Flagged& flag, const Reading& pages, const Reading& records) const {
  std::vector<std::optional<Page>> decoded;
  for (HostId id = layout_.first_in(flag.group); id <= layout_.last_in(flag.group); ++id) {
    std::optional<Page>& page = decoded.emplace_back(
        sound_page(scheduler_, layout_, pages, records, flag.place, id, flag.row));
    if (!page && !scheduler_.defends("bad-page-matches")) page.emplace();
  }
  Note note = Note::of(flag.nonce, decoded);
  if (!scheduler_.defends("note-has-floor")) note.floor = 0;
  ExtentBuilder out(disks_.cluster().id, layout_.note(flag.row, flag.group));
  encode_note(note, out);
  return out.finish();
}

void Cells::send_note(const Flagged& flag, const Reading& pages) {
  send(flag.place, flag.session, note_of(flag, pages, pages));
}

// Only the last flag of each cell is kept, so that little piles up for a disk that hangs.
void Cells::note_later(const Flagged& flag) {
  const Cell cell(flag.place, layout_.flag(flag.row, flag.group));
  if (unnoted_.insert_or_assign(cell, flag).second) tasks_.spawn(keep_noting(cell));
}

Task<> Cells::keep_noting(Cell cell) {
  const auto [place, sector] = cell;
  for (Nonce noted = 0; noted != unnoted_[cell].nonce;) {
    Flagged flag = unnoted_[cell];
    noted = flag.nonce;
    Ranges ranges(sector);
    add_group_pages(ranges, layout_, flag.row, flag.group);
    const auto reading = co_await read(place, flag.session, ranges, Lane::kBallot);
    const bool is_read = reading && reading->intact(sector)[place];
    flag.nonce = is_read ? nonce_of(reading->copy(place, sector)) : 0;
    // A neighbour's note may lack the page.
    if (flag.nonce != noted && flag.must_stand && scheduler_.defends("late-flag-must-stand")) {
      co_await refresh(place, flag.row, flag.group);
      continue;
    }
    if (!is_read) continue;
    // These pages may have been read before another host's flag landed.
    if (flag.nonce != noted && scheduler_.defends("note-has-own-nonce")) continue;
    co_await deliver(place, flag.session, note_of(flag, *reading, *reading));
  }
  unnoted_.erase(cell);
}

Task<bool> Cells::refresh(size_t place, size_t row, uint32_t group, Lane lane) {
  co_return co_await sweep(place, group, lane, Rows().set(row));
}

Task<bool> Cells::refresh_row(size_t place, uint64_t session, size_t row, uint32_t group, Lane lane,
                              RecordReads& record_reads) {
  std::optional<Reading> pages;
  if (!scheduler_.defends("pages-after-flag"))
    pages = co_await read(place, session, layout_.pages(row, group), lane);
  const std::optional<Nonce> nonce = co_await raise(place, session, layout_.flag(row, group), lane);
  if (!nonce) co_return false;
  std::optional<Reading> records;
  const auto read_pages = [&]() -> Task<> {
    if (!pages) pages = co_await read(place, session, layout_.pages(row, group), lane);
  };
  const auto read_records = [&]() -> Task<> { records = co_await record_reads.next(); };
  std::vector<Task<>> reads;
  reads.push_back(read_pages());
  reads.push_back(read_records());
  co_await run_together(scheduler_, std::move(reads));
  const Flagged flag{place, session, row, group, *nonce};
  if (pages && records) co_await deliver(place, session, note_of(flag, *pages, *records), lane);
  co_return true;
}

Task<bool> Cells::sweep(size_t place, uint32_t group, Lane lane, Rows rows) {
  bool flagged = true;
  const uint64_t session = disks_[place].session();
  RecordReads record_reads(scheduler_, [=, this] {
    return read(place, session, records_of_group(layout_, group), lane);
  });
  const auto refresh_one = [&](size_t row) -> Task<> {
    if (!co_await refresh_row(place, session, row, group, lane, record_reads)) flagged = false;
  };
  std::vector<Task<>> refreshes;
  for (size_t row = 0; row < Layout::kRows; ++row) {
    if (rows[row]) refreshes.push_back(refresh_one(row));
  }
  co_await run_together(scheduler_, std::move(refreshes));
  co_return flagged;
}

Task<bool> Cells::raise_table_flag(size_t place, uint64_t session) {
  const auto nonce = co_await raise(place, session, layout_.table_flag(), Lane::kBallot);
  if (nonce)
    tasks_.spawn(note_table({.place = place, .session = session, .nonce = *nonce}, Lane::kBallot));
  co_return nonce.has_value();
}

Task<bool> Cells::refresh_table(size_t place, Lane lane) {
  const uint64_t session = disks_[place].session();
  const auto nonce = co_await raise(place, session, layout_.table_flag(), lane);
  if (nonce) co_await note_table({.place = place, .session = session, .nonce = *nonce}, lane);
  co_return nonce.has_value();
}

// Of hosts that raise the flag together, only the last goes on to read the records.
Task<> Cells::note_table(Flagged flag, Lane lane) {
  const size_t place = flag.place;
  const auto head = co_await read(place, flag.session, layout_.head(), lane);
  if (!head || nonce_of(head->copy(place, layout_.table_flag())) != flag.nonce) co_return;
  const auto is_closed = [&](HostId id) {
    const SectorNo gate = layout_.gate(layout_.gate_of(id));
    return layout_.has_gate(id) && head->intact(gate)[place] &&
           !is_open_gate(head->copy(place, gate));
  };
  HostId ids = layout_.host_ids;
  while (is_closed(ids)) --ids;

  const auto records = co_await read(place, flag.session, Range{layout_.record(1), ids}, lane);
  if (!records) co_return;
  TableNote note{flag.nonce};
  for (HostId id = 1; id <= ids; ++id) {
    const SectorNo sector = layout_.record(id);
    if (records->intact(sector)[place] ? decode_record(records->copy(place, sector)).unpaged
                                       : scheduler_.defends("bad-record-is-listed"))
      note.list(id);
  }
  if (!scheduler_.defends("records-after-flag"))
    note.nonce = (co_await raise(place, flag.session, layout_.table_flag(), lane)).value_or(0);
  ExtentBuilder out(disks_.cluster().id, layout_.table_note());
  encode_table_note(note, out);
  co_await deliver(place, flag.session, out.finish(), lane);
}

// On a disk that a crowd has slowed, a refresh would only leave the cell stale for longer.
void Cells::mend(size_t place, size_t row, uint32_t group) {
  if (disks_.slow()[place] && !disks_.slow_for_long()[place]) return;
  const Cell cell(place, layout_.flag(row, group));
  if (mending_.insert(cell).second) tasks_.spawn(run_mend(cell, refresh(place, row, group)));
}

void Cells::mend_table(size_t place) {
  const Cell cell(place, layout_.table_flag());
  if (mending_.insert(cell).second) tasks_.spawn(run_mend(cell, refresh_table(place)));
}

Task<> Cells::run_mend(Cell cell, Task<bool> refresh) {
  co_await refresh;
  mending_.erase(cell);
}

}  // namespace tenure
