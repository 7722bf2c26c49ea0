#pragma once

// The files behind protocol/trust/head_start.h. They are in memory, so none outlasts its boot.
// A failure only costs the first host a fence time, and is not reported.

#include "protocol/trust/head_start.h"

namespace tenure {

void give_head_start(ClusterId cluster);
std::optional<Duration> take_head_start(ClusterId cluster);

}  // namespace tenure
