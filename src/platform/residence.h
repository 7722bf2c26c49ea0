#pragma once

#include <string>
#include <vector>

namespace tenure {

// Keeps this process running when memory runs out: locks its memory, now and as it grows, and
// exempts it from the OOM killer. Returns a sentence for each that it was not allowed to do.
std::vector<std::string> stay_resident();

// Gives the heap's free pages back to the kernel, locked or not.
void release_free_memory();

}  // namespace tenure
