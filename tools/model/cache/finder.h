#pragma once

#include "model/cache/head.h"
#include "model/cache/ledger.h"
#include "model/cache/screen.h"
#include "model/cache/trust.h"

namespace tenure::model::cache {

// Takes the place of a ballot's read of the whole table: it says whose records to read.
class Finder {
 public:
  using Sought = ByRow<Keys>;

  Finder(Self& self, Ledger& ledger, Trust& trust) : self_(self), ledger_(ledger), trust_(trust) {}

  // Announces the ledger's claims in those rows on a majority, and then screens a majority. So of
  // two claimants, the later one finds the other. Returns nothing if too few disks answer.
  Task<std::optional<Sight>> announce_and_find(Sought sought);
  Task<std::optional<Sight>> find(Sought sought);

 private:
  enum class Way { kFlagsWithPages, kFlagsAfterPages, kCall, kTableFlag };
  using Flags = ByRow<std::optional<Flagged>>;
  struct Search {
    Sight sight;
    Sessions answered{};
    bool counts = false;
  };

  Task<bool> announce(Link link, Sought sought, Way way, Flags& acknowledged);
  Task<bool> announce_unpaged(Link link);
  Task<Search> search(Sought sought, ByDisk<Flags>& flags);
  Task<Search> search_table();
  Ids posted_laggards() const;

  Self& self_;
  World& world_ = self_.world;
  Ledger& ledger_;
  Trust& trust_;
  Head known_;
  // The session and the spell without pages for which this host last raised the table's flag.
  ByDisk<std::pair<int, int>> table_flagged_{};
};

}  // namespace tenure::model::cache
