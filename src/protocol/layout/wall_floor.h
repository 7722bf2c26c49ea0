#pragma once

// The wall clock as one more floor under generations, for when the disks have lost the last ones.
// It only ever raises them, by a bounded amount, so nothing else depends on a right clock.
// See journal/disk-format-3.md for the numbers.

#include <algorithm>

#include "protocol/layout/header.h"

namespace tenure {

// Before this a wall clock has not been set. After the other it is taken to be no later.
inline constexpr WallTime kEarliestWallTime =
    std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);
inline constexpr WallTime kLatestWallTime = std::chrono::sys_days(std::chrono::year(2200) / 1 / 1);

// The most that one host's wall clock moves the generation clock: 51 days of it.
inline constexpr Generation kLongestWallLeap = Generation{1} << 42;

constexpr WallTime plausible(WallTime time) {
  return std::clamp(time, kEarliestWallTime, kLatestWallTime);
}

// How much the floors that a format and a maintenance set rise in a microsecond.
inline constexpr Generation kPaceOfFloors = 4;

// The floor of a cluster that is formatted now, and the least after a maintenance. It starts above
// what earlier releases reach, even with 64 of their maintenances, and rises faster than any
// cluster's generations. So it follows those of disks that are lost or restored.
constexpr Generation first_floor(WallTime now) {
  return (Generation{3} << 50) + kPaceOfFloors * (plausible(now) - kEarliestWallTime).count();
}

// Above what the cluster's generation clock can have reached by now, even if it has always
// followed the fastest host's.
constexpr Generation wall_floor(const Cluster& cluster, WallTime now) {
  const Generation elapsed = std::max(plausible(now) - plausible(cluster.dated), 0us).count();
  return cluster.floor + elapsed + elapsed / 64;
}

}  // namespace tenure
