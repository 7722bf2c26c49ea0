#pragma once

// The text that libvirt keeps for a paused guest, and sends to a migration's destination:
//
//     tenure1 guests/vm-1=1042 guests/my%20disk=1043
//
// libvirt writes it into XML without escaping it, so it has only plain characters.

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenure::libvirt {

// The generation of each exclusive lease.
using State = std::map<std::string, uint64_t>;

std::string format_state(const State& state);
Result<State> parse_state(std::string_view text);

}  // namespace tenure::libvirt
