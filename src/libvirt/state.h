#pragma once

// The text that libvirt keeps for a paused guest, and sends to a migration's destination:
//
//     tenure1 guests/my%20disk=1043 guests/quorum=shared guests/vm-1=1042
//
// libvirt writes it into XML without escaping it, so it has only plain characters.

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tenure::libvirt {

// The name and generation of each lease, in the order of their names.
using State = std::vector<std::pair<std::string, uint64_t>>;

// In the place of a generation, since a share is never presented.
inline constexpr uint64_t kShared = 0;

// 0 if the state lacks that lease, or shares it.
uint64_t generation_in(const State& state, const std::string& name);

std::string format_state(const State& state);
Result<State> parse_state(std::string_view text);

}  // namespace tenure::libvirt
