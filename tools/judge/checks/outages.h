#pragma once

// When each host could get no answer from each disk. Where the records leave doubt, a disk counts
// as reachable, so that doubt never becomes a breach.

#include <optional>
#include <unordered_map>
#include <vector>

#include "judge/files/history.h"
#include "judge/files/workload.h"

namespace tenure::judge {

class Outages {
 public:
  Outages(const History& history, const Workload* workload);

  // False if some fault is explained neither by its record nor by the workload.
  bool complete() const { return complete_; }

  struct Isolation {
    Duration since;  // From then on, the same disks left no majority.
    std::vector<const FaultRecord*> faults;
  };

  // Set if so many disks were out for all of that time that the rest are no majority. Outages that
  // move from disk to disk do not add up: a call can collect its majority one disk at a time.
  std::optional<Isolation> isolation(HostNumber host, Duration from, Duration until);

 private:
  struct Span {
    Duration from;
    Duration until;
    DiskNumber disk;
    const FaultRecord* fault;
    bool lets_requests_in;  // To the array, so that only their answers are missing.
    Traffic traffic;
  };
  using SpansByDisk = std::vector<std::vector<Span>>;

  void add(const Span& span, const std::vector<HostNumber>& hosts);
  void add_from_workload(const FaultRecord& fault, const Event& event);
  Duration lifted(const FaultRecord& fault, DiskNumber disk) const;
  std::vector<HostNumber> hosts_up(Duration at) const;
  const SpansByDisk& spans_of(HostNumber host);
  // The span in which an unbroken outage began, if one lasted all that time.
  static const Span* outage_throughout(const std::vector<Span>& spans, Duration from,
                                       Duration until);

  const History& history_;
  const Workload* workload_;
  bool complete_ = true;
  uint32_t disk_count_ = 0;
  std::unordered_multimap<Line, const FaultRecord*> lifts_;
  std::vector<const Event*> disk_starts_;
  std::vector<Span> of_every_host_;
  std::unordered_map<HostNumber, std::vector<Span>> of_one_host_;
  std::unordered_map<HostNumber, SpansByDisk> sorted_;
};

}  // namespace tenure::judge
