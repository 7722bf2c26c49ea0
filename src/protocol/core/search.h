#pragma once

#include "protocol/core/finder.h"
#include "protocol/core/screen.h"

namespace tenure {

class Announcement;

// One search for some leases, which reads the cache if it can and otherwise the table.
//
// A note's pages were read after its nonce had landed for the last time. So while the flag has that
// nonce, the note covers every page that was announced on that disk. Such a note passes its group
// if it matches nothing that is sought. The other groups' pages are read, and name the suspects.
class Search {
 public:
  // `from` is kWhole, or kOne for a hint.
  Search(Finder& finder, std::span<const Sought> sought, ReadOptions options);

  // Starts on what may be of any age: the table's note if that is old, and if asked, the rows'.
  void read_early(bool notes);
  void keep_to_the_table() { screens_.clear(); }
  // With a claim, that must have been gathered. If a flag of it has fallen, the result is empty.
  Task<Sights> run(Announcement* claim = nullptr);

  // How many groups of the mean row were awaiting their notes: a measure of the crowd.
  double crowd() const { return crowd_; }

 private:
  bool is_hint() const { return options_.from == From::kOne; }
  Task<> read_ahead(bool head, bool notes);
  Task<bool> read_cache();
  Task<bool> read_rows();
  Task<bool> read_cells(std::vector<Screen*> screens);
  Task<bool> look(std::span<Screen> screens);
  std::optional<uint32_t> group_to_read_whole() const;
  Task<bool> await_notes(std::span<Screen> screens);
  bool meets_a_sweep(std::span<const Screen> screens) const;
  Task<bool> read_open_groups();
  Task<std::optional<Reading>> read(Ranges ranges);
  DiskSet far_disks() const;
  void take_pages(Reading reading);
  Task<> rest(int looks);
  void mend(Generation orphaned_before);
  void recall_dead_holders();
  Task<> read_suspects();
  Task<> read_records(std::span<const HostId> ids);
  Task<Time> read_table();

  Finder& finder_;
  Disks& disks_ = finder_.disks_;
  Roster& roster_ = finder_.roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Layout& layout_ = disks_.layout();
  const std::span<const Sought> sought_;
  ReadOptions options_;
  Announcement* claim_ = nullptr;
  const HostId open_ids_ = roster_.size();
  Sights sights_;
  std::vector<Screen> screens_;  // By row. It is empty if the table is the better choice.
  // Of the disks whose caches counted when the search began.
  std::array<std::optional<uint64_t>, kMaxDisks> eras_;
  bool has_notes_ = false;
  bool is_sliced_ = false;
  Duration last_read_took_{};
  std::vector<HostId> unpaged_;
  std::vector<Reading> pages_;
  double crowd_ = 0;
  bool has_read_early_ = false;
  Signal read_early_{scheduler_};
  std::optional<Task<>> early_;
};

}  // namespace tenure
