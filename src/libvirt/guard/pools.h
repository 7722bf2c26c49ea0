#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tenure::libvirt {

// This process takes the leases of the devices that a change of that pool writes. The change is
// "start", "start-and-build", "build", "format" (a build that may make a file system), "delete", or
// "add" (of a volume).
Result<> hold_for_pool(std::string_view change, const std::string& xml);

// A child of this process adopts the pools that are mounted. Only the child returns.
void adopt_pools();

// The same as hold_for_pool, for the deletion of a volume from that pool.
Result<> hold_for_deletion(const std::string& image, const std::string& xml);

}  // namespace tenure::libvirt
