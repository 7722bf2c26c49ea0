#pragma once

// How a guest passes the gates of images/leases.h.

#include <chrono>
#include <vector>

#include "tenure/proxy.h"

namespace tenure::libvirt {

using Take = decltype(&Proxy::hold);

// One for each identity lease among those.
std::vector<LeaseRequest> gates_of(const std::vector<LeaseRequest>& leases);
Expected<> shut_gates(const std::vector<LeaseRequest>& gates, const Proxy& proxy);
void open_gates(const std::vector<LeaseRequest>& gates, const Proxy& proxy);

// Takes the leases together with the gates of those that the process takes afresh to write, and
// then releases the gates. It also makes the check of overlaps.h. An error names the image.
Expected<> hold_through_gates(std::vector<LeaseRequest> leases, const Proxy& proxy,
                              std::chrono::seconds wait, Take take = &Proxy::hold);

}  // namespace tenure::libvirt
