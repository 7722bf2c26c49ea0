#pragma once

#include <string>
#include <vector>

namespace tenure {

// Keeps this process running when memory runs out: locks its memory, now and as it grows, and
// exempts it from the OOM killer. Returns a sentence for each that it was not allowed to do.
std::vector<std::string> stay_resident();

// Only the main heap can be given back while it is locked, so this has all threads use that one.
// Call it before any starts.
void share_one_heap();

// Gives the heap's free pages back to the kernel, locked or not.
void release_free_memory();

}  // namespace tenure
