#pragma once

// Whether a guest would be the same guest on another host. Each part of its XML must be known to
// be so, since that host may have other data at the same path or address.

#include <string>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Fails if it has state that only this host holds. Otherwise it gives what another host would need
// for it, such as its own copy of a file that is only read, or nothing.
Result<std::string> check_portable(const GuestStatus& guest, const Settings& settings,
                                   const std::string& definition);

}  // namespace tenure::libvirt
