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
  // With fewer entries, a filter matches fewer than one absent name in 3,000.
  static constexpr size_t kEntriesThatNeedPages = 128;

  Publisher(ClusterId cluster, const Layout& layout, HostId id)
      : cluster_(cluster), layout_(layout), id_(id) {}

  // Fills in what `record` says of the ledger. Its version must be the next. Returns the record,
  // the pages and the stripes, in the order of their addresses. If more than `most_pages` would
  // be new, the other rows have no page in this version.
  std::vector<Extent> publish(Ledger& ledger, Record& record, size_t most_pages);
  // Whether another version would have more pages.
  bool owes_pages() const { return owes_pages_; }

 private:
  struct Stripe {
    Extent extent;
    Filter filter;
  };

  void update_pages(const Ledger& ledger, Rows changed, size_t most, Record& record);
  void update_stripes(const Ledger& ledger, const Ledger::Sectors& changed, Record& record);

  ClusterId cluster_;
  Layout layout_;
  HostId id_;
  bool keeps_pages_ = false;
  bool owes_pages_ = false;
  std::array<Extent, Layout::kRows> pages_;
  std::vector<Stripe> stripes_;
};

}  // namespace tenure
