#pragma once

// A guest with <cpu mode='host-model'/> boots on any processor. But once it runs, libvirt 9.0 gives
// only the exact model that it chose, which an older host cannot start. So what was asked for is
// noted at the start, and kept in the running guest's metadata, which a migration or a save carries
// along.

#include <string>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Before a start, with the definition as it was given.
void note_processor(const Libvirtd& libvirtd, const std::string& guest,
                    const std::string& definition);

struct Rebootable {
  std::string definition;
  std::string tag;  // For kProcessorNamespace, if the running guest has yet to get it.
};
// Puts what was asked for back into a running guest's definition.
Rebootable with_processor_as_asked(const Libvirtd& libvirtd, const GuestStatus& guest,
                                   std::string definition);

}  // namespace tenure::libvirt
