#pragma once

#include <string>

#include "base/result.h"
#include "libvirt/guest_xml.h"

namespace tenure::libvirt {

// Makes a start's checks of the images that a guest is about to gain, takes their leases for it,
// and lets the call run.
Result<> guard_gain(const std::string& guest, const std::string& xml, Gain gain);

// `disk` is a target, as in "vda", or a path.
Result<> check_may_pull(const std::string& guest, const std::string& disk);

// For a guest that is about to arrive with a copy of the disks in `targets`, as in "vda,vdb".
Result<> check_copied(const std::string& targets, const std::string& definition);

}  // namespace tenure::libvirt
