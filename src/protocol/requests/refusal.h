#pragma once

// Puts into words why a lease cannot be granted.

#include <string>

#include "protocol/api.h"
#include "protocol/core/bid.h"

namespace tenure {

inline constexpr std::string_view kNamesNotCompared =
    "the hosts' [image_names] could not be compared in time";

AcquireResult refused(std::string reason);
AcquireResult unavailable(std::string reason, DiskSet disks = {});
// `silence` is that of the host in the way, if it is known to be late.
AcquireResult explain(const Outcome& refusal, const AcquireRequest& request,
                      std::optional<Silence> silence = {});

}  // namespace tenure
