#pragma once

#include "protocol/chore.h"
#include "protocol/io/quorum_read.h"
#include "protocol/layout/cordon_list.h"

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
          std::function<size_t()> count_hosts, std::function<void(bool)> on_news);

  // As last read.
  bool has(std::string_view host) const { return list_.has(host); }
  Task<> read_all() { return read(Layout::kCordons, From::kMajority); }
  // For a disk that has just been repaired. It gives up after a few seconds.
  Task<> copy_to(size_t place);
  // The caller holds kCordonLease at that generation. It returns once a majority has the change.
  Task<Chore<>> set(std::string host, bool cordoned, Generation generation);

 private:
  Task<> follow();
  bool has_a_new_disk();
  Task<> read(Range range, ReadOptions options);
  Task<> write(SectorNo sector, size_t place);

  Disks& disks_;
  const std::string own_name_;
  std::function<bool()> may_write_;
  std::function<size_t()> count_hosts_;
  std::function<void(bool)> on_news_;
  std::array<uint64_t, kMaxDisks> sessions_{};  // The last in which each disk took writes.
  CordonList list_{disks_.cluster().origin};
  Generation last_change_ = 0;  // Of this host's.
  DiskSet have_last_change_;
  Signal wrote_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
