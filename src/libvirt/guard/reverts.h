#pragma once

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// Each refuses a call that libvirt could only half carry out. Otherwise it has tenured keep the
// leases on this host, and returns when the call has. `snapshot` is the snapshot's XML.
Result<> guard_revert(const std::string& guest, const std::string& snapshot, bool starts);
Result<> guard_deletion(const std::string& guest, const std::string& snapshot);

}  // namespace tenure::libvirt
