#pragma once

#include <string>

namespace tenure::cli {

// `tenure adopt --follow`: takes the leases of each shared device that is mounted, now or later. It
// returns only if it cannot watch the mounts.
int follow_mounts(const std::string& socket);

}  // namespace tenure::cli
