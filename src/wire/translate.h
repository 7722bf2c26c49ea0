#pragma once

// Between the protocol's values and the client library's.

#include "base/result.h"
#include "protocol/api.h"
#include "tenure/types.h"

namespace tenure {

Result<AcquireRequest> to_protocol(const LeaseRequest& lease, Duration wait);

Error expired_error();
Error cancelled_error();
// For any outcome but a grant.
Error to_error(AcquireResult result);

const char* name_of(Vote vote);
const char* name_of(DiskStatus::State state);
const char* name_of(HostStatus::State state);
const char* name_of(LeaseStatus::State state);

Status::Lease to_client(LeaseStatus lease);
// Leaves the host's own name and state empty.
Status to_client(ClusterStatus cluster);

}  // namespace tenure
