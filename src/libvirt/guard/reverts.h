#pragma once

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// A revert first ends the guest's QEMU, and ignores a failure to remove an overlay. So this fails
// beforehand if the guest runs elsewhere, or could not start as the snapshot has it. With `starts`,
// the client has asked for a start whatever the snapshot's state.
Result<> check_may_revert(const std::string& guest, const std::string& snapshot, bool starts);

}  // namespace tenure::libvirt
