#pragma once

// Puts into words why an acquire failed.

#include <string>

#include "protocol/api.h"
#include "protocol/leases/bid.h"

namespace tenure {

AcquireResult refused(std::string reason);
AcquireResult unavailable(std::string reason, DiskSet disks = {});
AcquireResult explain(const Outcome& refusal, const AcquireRequest& request);

}  // namespace tenure
