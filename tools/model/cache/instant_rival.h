#pragma once

#include "model/cache/world.h"

namespace tenure::model::cache {

// A real rival seldom reads just the wrong disks at just the wrong time. So this asks, of the disks
// as they are now, whether any majority that counts would hide a holder, the last generation or the
// taking of an open offer. It shares no code with the hosts' search.
void check_nothing_is_hidden(World& world);

}  // namespace tenure::model::cache
