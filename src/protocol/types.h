#pragma once

#include <bitset>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/names.h"
#include "base/result.h"
#include "base/time.h"

namespace tenure {

using HostId = uint32_t;      // From 1.
using Epoch = uint32_t;       // Counts the claims of one host ID, from 1.
using Generation = uint64_t;  // Rises with each grant of a lease, and may skip.

inline constexpr size_t kMaxDisks = 5;
inline constexpr HostId kMaxHosts = 6144;
inline constexpr HostId kMaxHostIds = 8192;
inline constexpr size_t kMaxLeasesPerHost = 4096;
inline constexpr size_t kMaxValueBytes = 200;
inline constexpr size_t kMaxWatchedLeases = 1024;
// Longer ones are cut to this, so that no deadline overflows.
inline constexpr Duration kLongestWait = std::chrono::years(10);
// A client that polls comes back soon, and should not cost a write and a survey each time.
inline constexpr Duration kWatchLinger = 10s;

// Disks by their place in the list given at format time, from 0.
using DiskSet = std::bitset<kMaxDisks>;

// In a list of addresses, a place that has no disk.
inline constexpr std::string_view kNoDisk = "-";

std::vector<uint32_t> places_in(DiskSet disks);
// As in "0 to 2", or "0, 3 and 4".
std::string describe_places(DiskSet places);
constexpr size_t majority_of(size_t disks) { return disks / 2 + 1; }

Result<> check_disk_count(size_t disks);
Result<> check_host_count(HostId hosts);
// A value is any bytes.
Result<> check_value(std::string_view value);

}  // namespace tenure
