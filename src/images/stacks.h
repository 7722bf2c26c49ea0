#pragma once

// The block devices of this host that have some of the same bytes as one of them.

#include <sys/types.h>

#include <set>

namespace tenure {

// The device, its partitions, and the volumes and loop devices that are built on those.
std::set<dev_t> devices_over(dev_t device);
// Those, and the devices that it is a part of, such as a volume's LUN or a multipath map's paths.
// Other parts of those are left out.
std::set<dev_t> devices_around(dev_t device);
// Whether their identities show that one is the other, or a part of it. Two paths to a LUN are.
bool have_same_bytes(dev_t one, dev_t other);

}  // namespace tenure
