#pragma once

// Just enough of disk format 1, which Tenure 0.1 wrote, to stop such a cluster and upgrade it.
// It shares only the frame of a sector with today's format, and never changes.

#include <optional>

#include "protocol/admin/remains.h"

namespace tenure::version1 {

inline constexpr Range kHeaders{0, 2};

// Its kind is kVersion1. Of its timers, only `renew` and `fence` are set.
std::optional<Label> decode_headers(const Bytes& sectors);
// Those headers, with the label's state, keeper and floor.
Extent relabel(const Bytes& sectors, const Label& label);

// From the doors to the records.
Range survey(HostId ids);
Remains decode_remains(const Label& label, const Bytes& survey);
// Where a drain check may write. A frozen run can go on doing so after the upgrade, so these lie
// before the headers of format 2. An old host that is still running needs them least.
Range probes(HostId ids);

// What takes the place of those timers.
Result<Timers> carry_over(const Timers& timers);

}  // namespace tenure::version1
