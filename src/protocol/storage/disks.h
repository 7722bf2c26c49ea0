#pragma once

#include <deque>
#include <string>
#include <vector>

#include "protocol/api.h"
#include "protocol/storage/link.h"

namespace tenure {

inline constexpr std::string_view kClosedForMaintenance =
    "the cluster is closed for maintenance. If `tenure maintain` is not running, run it again";

// The cluster's disks, as one host sees them.
class Disks {
 public:
  Disks(Scheduler& scheduler, const std::vector<Disk*>& disks);

  // Learns the cluster from a majority of labels. It fails if the disks are listed wrongly, and
  // waits while the cluster is closed for maintenance.
  Task<Result<>> identify();
  // For a host that already knows its cluster.
  void expect(const Cluster& cluster);
  bool identified() const { return cluster_.disks != 0; }
  const Cluster& cluster() const { return cluster_; }
  const Layout& layout() const { return cluster_.layout; }
  const Timers& timers() const { return cluster_.timers; }

  size_t size() const { return links_.size(); }
  size_t majority() const { return majority_of(size()); }
  Link& operator[](size_t place) { return links_[place]; }
  const Link& operator[](size_t place) const { return links_[place]; }

  template <typename Test>
  DiskSet where(Test test) const {
    DiskSet set;
    for (size_t place = 0; place < size(); ++place) set[place] = test(place);
    return set;
  }
  DiskSet all() const { return (1U << size()) - 1; }
  DiskSet usable() const;
  DiskSet answering() const;
  DiskSet trusted() const;
  // Those last seen closed or sealed for maintenance, or with a later revision.
  DiskSet closed() const;
  // Those connected for a fence time before `time`, by when every live host had rewritten its
  // sectors on a majority: a loss before the connection can no longer hide one.
  DiskSet settled(Time time) const;
  // Whether nothing more could be learned than from these. A blank disk has nothing to tell.
  bool is_everything(DiskSet set) const;
  bool is_majority(DiskSet set) const { return set.count() >= majority(); }

  // Starts drain checks on those of `wanted` that have not drained since `time`, and returns them.
  DiskSet drain_since(Time time, DiskSet wanted);
  DiskSet drained_since(Time time) const;
  // Returns once this host can send nothing more of any write made so far.
  Task<> let_go_of_writes();

  // Large reads that take far longer than small ones are queueing at the disks. Work that can wait
  // should then wait on this host, where urgent work can pass it, and go out this far apart.
  void note_large_read(Duration took);
  Duration rest() const;

  DiskStatus status(size_t place) const;
  // Why a majority cannot be used now, or nothing if it can.
  std::optional<std::string> trouble() const;

  Scheduler& scheduler() const { return scheduler_; }
  Signal& changed() { return changed_; }

 private:
  DiskSet blank() const;
  bool awaits_maintenance() const;
  std::optional<Cluster> majority_cluster() const;
  std::optional<Cluster> likeliest_cluster() const;
  std::optional<std::string> misfit(size_t place, const Cluster& cluster) const;
  Result<> check_labels() const;

  Scheduler& scheduler_;
  Signal changed_{scheduler_};
  std::deque<Link> links_;
  Cluster cluster_;
  Duration last_large_read_{};
  Duration rest_{};
  Time rest_ends_ = kLongAgo;
};

}  // namespace tenure
