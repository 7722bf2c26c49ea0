#pragma once

#include <set>
#include <vector>

#include "protocol/io/disks.h"
#include "protocol/io/reading.h"
#include "protocol/layout/notices.h"

namespace tenure {

// The verdicts and stale marks that hosts share, so that few need to find them out for themselves.
// Any one disk's copy is believed, and copies are merged, so no majority is needed.
class Board {
 public:
  // `on_news` is told of each ID whose notice changes.
  Board(Disks& disks, std::function<void(HostId)> on_news);

  const Notice& operator[](HostId id) const {
    return pages_[page_of(id)].notices[Layout::place_in_notice_page(id)];
  }
  // When this host learned of the verdict that the ID's notice has.
  Time retired_at(HostId id) const { return retired_at_[id]; }

  // Adds to what this host knows. Returns whether any of it was news.
  bool learn(HostId id, const Notice& notice);
  void learn(const Marks& marks);
  void absorb(const Reading& reading);

  // Notices are written only while the watchdog is armed. Otherwise a write of an old page could
  // land at any time, and wipe out the last word of a lost record.
  void set_armed(bool armed);
  void note_joined();
  bool has_joined() const { return joined_; }

  // Learns it, and tells the disks.
  void post(HostId id, const Notice& notice);
  // A loss is a notice of what too few disks hold. Others must hear it before they trust one blind.
  const Notice& loss(HostId id) const {
    return pages_[page_of(id)].losses[Layout::place_in_notice_page(id)];
  }
  void note_loss(HostId id, const Notice& notice);
  void drop_loss(HostId id);
  // Whether too few disks were last seen to have such a notice.
  bool owes_a_loss() const;
  const Marks& marks() const { return marks_; }
  // A host with no ID follows each newer step at once. A member chooses: see core/steps.h.
  void hear_of(const Step& step);
  Signal& heard_a_step() { return heard_a_step_; }
  Time marks_read() const { return marks_read_; }
  // Marks::skipped, as it was last read from that disk.
  const auto& skipped_on(size_t place) const { return skipped_on_[place]; }
  void post(const Marks& marks);
  // The highest generation that the notices tell of.
  Generation highest() const { return highest_; }
  // The IDs whose notices say `laggard`, and a number that rises with each, and with its verdicts.
  const std::set<HostId>& laggards() const { return laggards_; }
  uint32_t tally_of_laggards() const;
  // The IDs whose verdicts do not say Notice::saw_every_grant.
  const std::set<HostId>& doubted() const { return doubted_; }

  // Gates are written and mended like notices. That opens the earlier ones too.
  void open_gate(uint32_t gate);
  // How many IDs were open on that disk, when it was last read.
  HostId ids_open_on(size_t place) const { return ids_open_on_[place]; }

  // Whether the disk was last seen to lack something known here.
  bool lacking(size_t place) const;
  // Rewrites the pages that were last seen to lack something known here: all, or one in `parts`.
  void mend(size_t part = 0, size_t parts = 1);

 private:
  // One sector. The last is the marks'.
  struct Page {
    NoticePage notices;
    DiskSet lacking;
    DiskSet due;
    NoticePage losses;
    DiskSet lacking_losses;
  };

  static size_t page_of(HostId id) { return (id - 1) / Layout::kNoticesPerPage; }
  void absorb_page(const Reading& reading, size_t index);
  SectorNo sector_of(size_t index) const;
  void absorb_gates(const Reading& reading);
  void absorb_marks(const Reading& reading);
  void follow_at_once(const Step& step);
  void make_due(Page& page, DiskSet places);
  std::vector<Extent> take_due(size_t place);
  Task<> read_marks(size_t place);
  Task<> write_due(size_t place);

  Disks& disks_;
  std::function<void(HostId)> on_news_;
  std::vector<Page> pages_;
  std::vector<Time> retired_at_;
  Page gates_;  // It has no notices.
  std::array<HostId, kMaxDisks> ids_open_on_{};
  Marks marks_;
  std::array<decltype(Marks::skipped), kMaxDisks> skipped_on_{};
  DiskSet marks_seen_on_;
  Time marks_read_ = kLongAgo;
  bool joined_ = false;
  bool armed_ = false;
  Generation highest_ = 0;
  std::set<HostId> laggards_;
  std::set<HostId> doubted_;
  DiskSet due_;
  Signal heard_a_step_{disks_.scheduler()};
  Signal posted_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
