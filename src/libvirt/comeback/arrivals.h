#pragma once

// A migrating guest's definition must be on the disks before it runs at its destination. libvirtd
// cannot be asked for it then, in the middle of its own call. So the hook keeps the XML with which
// the migration began. That is the destination's, and names the images that the guest has here.

#include <optional>
#include <string>

#include "libvirt/libvirtd.h"
#include "tenure/lost.h"

namespace tenure::libvirt {

// For the hook, as a migration to this host begins, and once the guest's QEMU has ended.
Result<> note_arrival(const Libvirtd& libvirtd, const std::string& guest, const std::string& xml);
void forget_arrival(const Libvirtd& libvirtd, const std::string& guest);

// For the switch, as in Proxy::bringing. Unset if the guest is not to be restarted.
std::optional<Definition> definition_on_arrival(const Libvirtd& libvirtd, const GuestStatus& guest,
                                                const Settings& settings);

}  // namespace tenure::libvirt
