#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/batcher.h"
#include "protocol/io/disks.h"
#include "protocol/io/generation_clock.h"
#include "protocol/io/reading.h"
#include "protocol/layout/cell.h"

namespace tenure {

// Writes flags and notes, on one disk at a time: see layout/cell.h.
//
// All of it rests on one order. A note's pages are read after its nonce has landed for the last
// time. So while the flag has that nonce, the note covers every page that a flag has followed.
class Cells {
 public:
  using Nonces = std::array<Nonce, Layout::kRows>;  // 0 for a row that has none.

  // A flag of this host's that a disk has acknowledged.
  struct Flagged {
    size_t place = 0;
    uint64_t session = 0;
    size_t row = 0;
    uint32_t group = 0;
    Nonce nonce = 0;
    bool must_stand = false;  // It may have landed before its page, and no search has checked it.
  };

  // `may_write` is false unless the watchdog is armed, as a maintenance can move these sectors.
  Cells(Disks& disks, const GenerationClock& clock, std::function<bool(size_t place)> may_write)
      : disks_(disks), clock_(clock), may_write_(std::move(may_write)) {}

  bool may_write(size_t place) const { return disks_[place].session() != 0 && may_write_(place); }
  Generation date() const { return clock_.at(scheduler_.now()); }

  // Each of these fails unless the disk does it all in that session.
  Task<bool> write(size_t place, uint64_t session, std::vector<Extent> extents, Lane lane);
  Task<std::optional<Reading>> read(size_t place, uint64_t session, Ranges ranges, Lane lane);
  // Nobody waits for it.
  void send(size_t place, uint64_t session, Extent extent);
  // Writes a new nonce to a flag or a call.
  Task<std::optional<Nonce>> raise(size_t place, uint64_t session, SectorNo sector, Lane lane);
  Task<std::optional<Nonces>> raise_flags(size_t place, uint64_t session, Rows rows,
                                          uint32_t group);
  // Its note follows in the background.
  Task<bool> raise_table_flag(size_t place, uint64_t session);

  // `pages` began after the flag was acknowledged, and has that disk's copy of add_group_pages.
  void send_note(const Flagged& flag, const Reading& pages);
  // The same for a flag whose pages the caller will not read.
  void note_later(const Flagged& flag);

  // These raise a flag, read, and send the note. They return whether every flag was acknowledged.
  Task<bool> refresh(size_t place, size_t row, uint32_t group, Lane lane = Lane::kBallot);
  Task<bool> sweep(size_t place, uint32_t group, Lane lane, Rows rows = Rows().set());
  Task<bool> refresh_table(size_t place, Lane lane = Lane::kBallot);
  // The same in the background, unless that is under way.
  void mend(size_t place, size_t row, uint32_t group);
  void mend_table(size_t place);

 private:
  using Cell = std::pair<size_t, SectorNo>;  // A disk, and a flag on it.

  using RecordReads = Batcher<std::optional<Reading>>;  // The rows of a sweep share them.

  Extent new_flag(SectorNo sector);
  Task<bool> write_once(size_t place, uint64_t session, std::vector<Extent> flags, Lane lane);
  Extent note_of(const Flagged& flag, const Reading& pages, const Reading& records) const;
  Task<bool> refresh_row(size_t place, uint64_t session, size_t row, uint32_t group, Lane lane,
                         RecordReads& record_reads);
  Task<> deliver(size_t place, uint64_t session, Extent extent, Lane lane = Lane::kBallot);
  Task<> keep_noting(Cell cell);
  Task<> note_table(Flagged flag, Lane lane);
  Task<> run_mend(Cell cell, Task<bool> refresh);

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Layout& layout_ = disks_.cluster().layout;
  const GenerationClock& clock_;
  std::function<bool(size_t place)> may_write_;
  std::map<Cell, Flagged> unnoted_;
  std::set<Cell> mending_;
  Tasks tasks_;
};

}  // namespace tenure
