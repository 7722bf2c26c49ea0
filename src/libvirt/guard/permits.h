#pragma once

// Grants the permits of preload/permit.h.
//
// Each call of libvirtd that asks gets a process of its own, which holds the leases for that call
// and its programs. So tenured keeps two calls apart, as it does two hosts. That holder ends once
// its permits are over, and none of its files is open for writing. It outlives libvirtd if they do.

#include <sys/types.h>

#include <functional>

#include "base/result.h"
#include "libvirt/permit_request.h"

namespace tenure::libvirt {

// Takes the leases for a request, in the process that calls it.
using TakeLeases = std::function<Result<>(const PermitRequest&)>;

// Returns when libvirtd has ended. Only its process group may ask.
void serve_permits(int listener, pid_t libvirtd, const TakeLeases& take);

}  // namespace tenure::libvirt
