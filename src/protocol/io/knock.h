#pragma once

#include "protocol/io/disks.h"

namespace tenure {

// For work that only a few hosts may do at once. It writes random bytes to one sector, and reads
// them back after `wait`. Returns false if another host has written there since.
Task<bool> knock(Disks& disks, Duration wait);

}  // namespace tenure
