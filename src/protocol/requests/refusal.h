#pragma once

// Puts into words why a lease cannot be granted.

#include <string>

#include "protocol/api.h"
#include "protocol/core/bid.h"

namespace tenure {

// What a lease waits for while its last holder's writes may land. The sets are as in Entry.
std::string describe_strays(const std::string& host_name, DiskSet undrained, DiskSet connected);

AcquireResult refused(std::string reason);
AcquireResult unavailable(std::string reason, DiskSet disks = {});
AcquireResult explain(const Outcome& refusal, const AcquireRequest& request);

}  // namespace tenure
