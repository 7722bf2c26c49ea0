#pragma once

#include "model/cache/world.h"

namespace tenure::model::cache {

// Now and then a disk is emptied, or put back to an earlier copy, wholly or sector by sector. The
// disks that have yet to be found sound since stay a minority.
Task<> keep_losing_writes(World& world);

}  // namespace tenure::model::cache
