#pragma once

#include "judge/checks/holdings.h"
#include "judge/timeline/timeline.h"

namespace tenure::judge::timeline {

// More hosts or leases than this share rows.
inline constexpr size_t kMostRows = 20;

struct Fault {
  Bar bar;
  std::vector<HostNumber> hosts;  // If there are none, it is drawn with its disks.
  std::vector<DiskNumber> disks;
};

// What every section is drawn from.
struct Run {
  const History& history;
  const Workload* workload;
  const Options& options;
  Window window;
  Downs downs;
  std::vector<Fault> faults;
};

std::vector<Fault> faults_of(const History& history, const Workload* workload);

Section disks_section(const Run& run);
Section hosts_section(const Run& run);
Section leases_section(const Run& run);
Section requests_section(const Run& run);

// "0-3, 7"
std::string ranges_of(std::vector<uint32_t> numbers);

}  // namespace tenure::judge::timeline
