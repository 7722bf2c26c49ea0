#pragma once

#include <set>
#include <string>

#include "cli/run/job.h"

namespace tenure::cli {

// The block devices that a job's leases and command name, as in "of=/dev/sdb" or
// "file=/dev/sdb,format=raw". A path that starts with no slash is not seen.
std::set<std::string> named_devices(const Job& job);
// Empty unless each of its leases names an image that is a block device.
std::set<std::string> only_images(const Job& job);

}  // namespace tenure::cli
