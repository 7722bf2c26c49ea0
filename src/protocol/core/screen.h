#pragma once

#include "protocol/core/sight.h"
#include "protocol/io/disks.h"
#include "protocol/io/reading.h"
#include "protocol/layout/cell.h"

namespace tenure {

// What one search has made of one row so far. Each group is *open* until its notes have passed it,
// or its pages have been read. It does no reading itself: see Search.
class Screen {
 public:
  using Groups = std::vector<uint32_t>;
  // A lease of this row, and where to put the IDs whose pages have it.
  struct Quarry {
    Sought sought;
    Sight* sight;
  };

  Screen(const Disks& disks, size_t row, uint32_t groups, std::vector<Quarry> quarries);

  size_t row() const { return row_; }
  Range notes() const { return Range::between(layout_.flag(row_, 0) - size(), flags().first); }
  Range flags() const { return {layout_.flag(row_, 0), size()}; }
  Range cells() const { return Range::between(notes().first, flags().end()); }

  // A note may be of any age.
  void take_notes(const Reading& reading);
  // These two are only for readings that began after the search did.
  void take_flags(const Reading& reading);
  // A page that `spared` wrote makes no suspect.
  void take_pages(const Reading& reading, std::optional<std::pair<HostId, Incarnation>> spared);
  // The search will read that group's records instead.
  void leave_out(uint32_t group) { groups_[group].is_open = false; }
  // Forgets all but the notes.
  void begin_again();

  Groups open() const;
  // The open groups for which some disk's note matches a lease that is sought.
  Groups matching() const;
  // How many others lack a note on every disk, and have a flag that is dated after `since`.
  size_t awaiting_notes(Generation since) const;
  // Whether that is so of the group on any disk.
  bool awaits_a_note(uint32_t group, Generation since, DiskSet disks) const;
  // The disks on which the group's pages were read for nothing: its flag has had no note since that
  // date, or its note has a name that they have dropped.
  DiskSet worth_refreshing(uint32_t group, Generation since) const;
  const Groups& groups_read() const { return read_; }
  Generation floor() const { return floor_; }

 private:
  struct Summary {
    Nonce nonce = 0;
    Generation floor = 0;
    bool matches = false;
  };
  struct Cell {
    std::optional<Summary> note;
    // The last two that were seen. Any value that it has had during the search would do.
    std::optional<Flag> flag;
    std::optional<Flag> earlier_flag;

    bool is_fresh() const;
  };
  struct Group {
    std::array<Cell, kMaxDisks> cells;
    DiskSet passed_on;
    bool is_open = true;
    bool may_match = true;  // A new note would.

    bool matches() const;
    bool awaits_note(size_t place, Generation since) const;
  };

  uint32_t size() const { return groups_.size(); }
  bool matches(const Note& note) const;
  void search_page(HostId id, const std::optional<Page>& page);

  Scheduler& scheduler_;
  const Layout& layout_;
  size_t row_;
  std::vector<Quarry> quarries_;
  std::vector<Group> groups_;
  DiskSet answered_;  // When the flags were last read.
  Groups read_;
  Generation floor_ = 0;
};

}  // namespace tenure
