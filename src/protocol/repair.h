#pragma once

#include "protocol/hosts/roster.h"

namespace tenure {

inline constexpr std::string_view kOwnLeasePrefix = "tenure: ";
// Held for the length of a repair, so that two never overlap.
inline constexpr std::string_view kRepairLease = "tenure: disk repair";

// Formats a blank disk as the cluster's disk for that place, marked stale. From then on it catches
// up like any disk that returned with old contents.
Task<Result<>> adopt_blank_disk(Disks& disks, Roster& roster, size_t place);

}  // namespace tenure
