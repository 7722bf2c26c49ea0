#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>
#include <vector>

#include "libvirt/named_image.h"
#include "libvirt/state.h"
#include "tenure/types.h"

namespace tenure::libvirt {

// Takes the leases that the driver asks for, and those that go with them. The driver's call is the
// same for a start, a resume, a reboot and a hot-plug, and only a resume or a start has a `state`.
// `first_path` is that of the first lease.
Expected<> acquire(pid_t pid, std::vector<LeaseRequest> leases, std::optional<State> state,
                   std::string_view first_path, const std::optional<NamedImage>& named);

}  // namespace tenure::libvirt
