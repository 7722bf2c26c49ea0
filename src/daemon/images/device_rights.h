#pragma once

// The daemon changes a device's read-only flag with root's rights. So it does that only for a
// client that could write the device itself.

#include <sys/types.h>

#include "images/blocking_calls.h"
#include "images/location.h"

namespace tenure {

struct DeviceRights {
  bool reads = false;
  bool writes = false;
};

// By the node at the image's path under that process's root, which may be a container's own. It
// has none unless that node is the image's.
Result<DeviceRights> rights_to(const Location& device, pid_t client, uid_t user,
                               const MakeCall& make);

}  // namespace tenure
