#pragma once

#include <sys/types.h>

#include <vector>

namespace tenure {

// Whether one of them has a TCP connection to a storage server in that holder's network, as a
// client in user space does. True if that cannot be told. It blocks.
bool have_a_storage_socket(const std::vector<pid_t>& processes, pid_t holder);

}  // namespace tenure
