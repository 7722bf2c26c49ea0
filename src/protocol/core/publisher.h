#pragma once

#include <array>
#include <vector>

#include "protocol/core/ledger.h"

namespace tenure {

// Encodes each version of this host's ledger as sectors: a record, pages and the area's stripes.
// A page or a stripe keeps its bytes and its stamp until it changes, so that it need not be
// written again. The record names all those stamps.
class Publisher {
 public:
  // With fewer entries, a filter matches fewer than one absent name in 3,000. In a cluster with a
  // cache, every host needs pages.
  static constexpr size_t kEntriesThatNeedPages = 128;
  static constexpr size_t kRowsOfALargeBatch = 24;
  // With more IDs, a fleet that falls back to the table in a crowd never catches up.
  static constexpr HostId kMostIdsInACheapTable = 1280;

  // A run of versions that all have a slot for every entry, or that all do not.
  struct Spell {
    uint64_t since = 0;  // Its first version.
    bool has_every_page = false;

    bool operator==(const Spell&) const = default;
  };

  Publisher(ClusterId cluster, const Layout& layout, HostId id)
      : cluster_(cluster), layout_(layout), id_(id) {}

  // For the first holder of an ID, whose pages are still as the format wrote them.
  void start_with_blank_pages();
  // Meanwhile no version has any page. The old ones stay on the disks.
  void hold_back_pages(bool held) { holds_back_ = held; }
  bool holds_back_pages() const { return holds_back_; }

  // Fills in what `record` says of the ledger. Its version must be the next. Returns the record,
  // the pages and the stripes, in the order of their addresses. If more than `most_pages` would
  // be new, the other rows have no page in this version.
  std::vector<Extent> publish(Ledger& ledger, Record& record, size_t most_pages);
  // Whether another version would have more pages.
  bool owes_pages() const { return owes_pages_; }

  // That of the last version.
  Spell spell() const { return spell_; }
  bool is_taking_up_pages() const { return spell_.has_every_page && unpaged_; }
  // Call it once flags have followed all the pages of this spell.
  void say_paged() { unpaged_ = false; }

 private:
  struct Stripe {
    Extent extent;
    Filter filter;
    bool lags = false;  // Only with the filter does it say what the ledger has.
  };

  void update_pages(const Ledger& ledger, Rows changed, size_t most, Record& record);
  void update_stripes(const Ledger& ledger, const Ledger::Sectors& changed, Record& record);

  ClusterId cluster_;
  Layout layout_;
  HostId id_;
  bool holds_back_ = false;
  bool keeps_pages_ = false;
  bool owes_pages_ = false;
  Rows blank_;  // These need no page until they have had a slot.
  Spell spell_;
  bool unpaged_ = true;
  std::array<Extent, Layout::kRows> pages_;
  std::vector<Stripe> stripes_;
};

}  // namespace tenure
