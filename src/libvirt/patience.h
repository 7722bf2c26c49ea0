#pragma once

#include <functional>

#include "tenure/types.h"

namespace tenure::libvirt {

// Repeats `hold` for up to 30 s, while it fails for a lease whose holder has ended. So a guest that
// runs elsewhere is refused soon, and one that has just ended is waited for.
Expected<> patiently(const std::function<Expected<>()>& hold);

}  // namespace tenure::libvirt
