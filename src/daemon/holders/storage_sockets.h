#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

namespace tenure {

// The far ports of their TCP connections in that holder's network: of very many, only storage's.
// Unset if they cannot be told. It blocks.
std::optional<std::set<uint16_t>> ports_connected_to(const std::vector<pid_t>& processes,
                                                     pid_t holder);

}  // namespace tenure
