#pragma once

// A guest can come to a host that has had it defined since before a change of its disks. It runs
// from the definition that it came with, and libvirt keeps the old one for its next start. So the
// old one is noted as outdated before the guest runs, and is mended once libvirtd can be asked.

#include <string>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Fails unless the two write the same images. It speaks of `then` as the past.
Result<> check_same_images(const GuestStatus& guest, const GuestStatus& then);

// As a QEMU starts. The note outlasts the host's death.
Result<> note_if_outdated(const Libvirtd& libvirtd, const GuestStatus& guest);
// Refuses a start on the images of a definition that is still noted.
Result<> check_not_outdated(const Libvirtd& libvirtd, const GuestStatus& guest);
// `live` is the running guest's definition. It also mends one that would write a backing file.
Result<> mend_if_outdated(const Libvirtd& libvirtd, const std::string& guest,
                          const std::string& live);

Result<> define(const std::string& definition, const std::string& uri);

}  // namespace tenure::libvirt
