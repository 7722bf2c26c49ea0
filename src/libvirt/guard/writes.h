#pragma once

#include "base/result.h"
#include "libvirt/permit_request.h"

namespace tenure::libvirt {

// This process takes the leases of what a write to that path would harm, as would its truncation,
// renaming or removal. The request's kind is kOpen or kChange.
Result<> hold_for_write(const PermitRequest& request, pid_t libvirtd);

}  // namespace tenure::libvirt
