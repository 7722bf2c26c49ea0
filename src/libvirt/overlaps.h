#pragma once

// A guest's check of the marks of images/leases.h.

#include <chrono>
#include <string>
#include <vector>

#include "images/leases.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {

// Call it once the process has the mark. It waits for the other kind's writes to end.
Expected<> check_no_overlap(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait);
// The same for one mark, which this process does not have.
Expected<> check_nobody_has(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait);

}  // namespace tenure::libvirt
