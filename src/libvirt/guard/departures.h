#pragma once

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// At a migration's source. Fails for a paused guest that lacks a lease which libvirt would send as
// its offer. One that arrived paused is so until the hook has presented them, and its QEMU would
// abort. The destination cannot tell, as the lease still shows that generation.
// For a guest that runs, it takes a drain check: see Proxy::prepare_to_leave.
Result<> check_may_leave(const std::string& guest);

// After a migration has failed there. QEMU may have resumed by itself, and libvirt then takes no
// lease back. A guest that runs on an offer would not be restarted if its host died.
Result<> take_back_after_failure(const std::string& guest);

}  // namespace tenure::libvirt
