#pragma once

#include <array>
#include <set>

#include "protocol/admin/chore.h"
#include "protocol/io/quorum_read.h"

namespace tenure {

inline constexpr std::string_view kCordonLease = "tenure: cordons";

// The hosts that are to take no new lease. They are listed by name, so that a cordon outlives its
// host's ID, and in a fixed place, so that it outlives a maintenance. No promise rests on the list.
class Cordons {
 public:
  // A running host has heard of a change by then, unless its reads are slow.
  static constexpr Duration kTimeToHear = 3s;

  // `may_write` says whether this host's watchdog covers its writes. `on_news` is told again and
  // again whether the host `own_name` is cordoned.
  Cordons(Disks& disks, std::string own_name, std::function<bool()> may_write,
          std::function<void(bool)> on_news);

  // As last read.
  bool has(std::string_view host) const;
  Task<> read_all() { return read(Layout::kCordons, From::kMajority); }
  // The caller holds kCordonLease at that generation. It returns once a majority has the change.
  Task<Chore<>> set(std::string host, bool cordoned, Generation generation);

 private:
  // One sector.
  struct Bucket {
    Generation version = 0;
    std::set<uint64_t> hosts;
    DiskSet written;  // By this host.
  };

  Task<> follow();
  Task<> read(Range range, From from);
  Task<> write(SectorNo sector, size_t place);
  Bucket& at(SectorNo sector) { return buckets_[sector - Layout::kCordons.first]; }

  Disks& disks_;
  const std::string own_name_;
  std::function<bool()> may_write_;
  std::function<void(bool)> on_news_;
  std::array<Bucket, Layout::kCordons.count> buckets_;
  Signal wrote_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
