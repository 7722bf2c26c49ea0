#pragma once

#include <array>
#include <optional>
#include <set>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

// The hosts that are cordoned, by hashes of their names. Each sector is a bucket of them.
class CordonList {
 public:
  // `origin` is the cluster's, so that the sectors outlive a maintenance.
  explicit CordonList(ClusterId origin) : origin_(origin) {}

  static SectorNo sector_of(std::string_view host);
  bool has(std::string_view host) const;
  // Returns false if its bucket is full.
  bool set(std::string_view host, bool cordoned, Generation version);

  // Keeps a copy if it is the newest. Returns its version, or nothing if it is damaged.
  std::optional<Generation> absorb(SectorNo sector, SectorView copy);
  Generation version(SectorNo sector) const { return buckets_[index_of(sector)].version; }
  Extent encode(SectorNo sector) const;

 private:
  struct Bucket {
    Generation version = 0;
    std::set<uint64_t> hosts;
  };

  static size_t index_of(SectorNo sector) { return sector - Layout::kCordons.first; }

  ClusterId origin_;
  std::array<Bucket, Layout::kCordons.count> buckets_;
};

}  // namespace tenure
