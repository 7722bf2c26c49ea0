#pragma once

#include "protocol/chore.h"
#include "protocol/core/areas.h"

namespace tenure {

// Once a disk is replaced, drain checks go to the new array, and say nothing of writes that are
// queued in the old one. So this refuses while some lease's image may be there, unless the new
// disk is known to be on the same array. That is never known if it `moves` to another address.
enum class Vacancy : uint8_t { kNoImageYet, kSameArray };
Task<Chore<Vacancy>> check_vacated(Disks& disks, Roster& roster, Areas& areas, size_t place,
                                   bool moves);
// For a disk that leaves the cluster, whose array no later takeover waits for.
Task<Chore<>> check_no_image(Disks& disks, Roster& roster, Areas& areas, size_t place);

}  // namespace tenure
