#pragma once

// Judges a history against the six promises. docs/dev/workloads.md says what counts as a breach.

#include <array>
#include <string>
#include <vector>

#include "judge/files/history.h"
#include "judge/files/workload.h"

namespace tenure::judge {

// The values are the promises' numbers.
enum class Promise {
  kOneHolder = 1,
  kGenerationsRise,
  kResetFirst,
  kOneLeader,
  kMajority,
  kDistinctIds,
};

inline constexpr size_t kPromises = 6;
inline constexpr size_t kBreachesKept = 20;  // For each promise. The rest are only counted.

struct Breach {
  Promise promise;
  std::string what;  // A sentence that names the lease or host ID.
  std::vector<Record> records;
};

struct Verdict {
  std::vector<Breach> breaches;
  std::array<size_t, kPromises> counts{};  // Breaches of promise 1 first.
  bool majority_judged = true;  // False if faults occurred and nothing says what they were.
  // Image writes that landed after a higher generation was granted, but before it wrote. They do
  // not interleave, yet a takeover that waits for the drain has none.
  size_t late_writes = 0;
  // In a history from several machines: the largest bound on skew, the changes of holder that lie
  // within the bound, and those of them that look like a breach.
  Duration skew{};
  size_t close_calls = 0;
  size_t excused_by_skew = 0;
  std::vector<std::string> notes;  // Oddities that break no promise.
  // Calls for all or none that got some. Only the workload shows which calls those are.
  std::vector<std::string> partial_grants;

  bool held() const { return breaches.empty() && partial_grants.empty(); }
};

// The workload, if given, explains the fault records that carry no outage, and tells elections
// from leases. The caller makes sure that the history is complete: `end` is not looked at.
Verdict check(const History& history, const Workload* workload = nullptr);

// For people: a line for each promise, then the breaches with their records.
std::string describe(const Verdict& verdict);

}  // namespace tenure::judge
