#pragma once

// Which of this process's threads are in the scope of a lease, whichever client has it. What they
// start is taken to serve their own leases. Any other thread may work for anybody, as a pool's do.

#include <cstdint>
#include <vector>

namespace tenure::scopes {

// Returns the calling thread's ID. Any thread may pass that to leave().
int32_t enter();
void leave(int32_t thread);
// Neither the calling thread, nor the one whose scope it left last, nor any that had children
// before its scope.
std::vector<int32_t> of_other_threads();

bool adopts_orphans();

}  // namespace tenure::scopes
