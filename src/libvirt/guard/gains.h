#pragma once

#include <string>

#include "base/result.h"
#include "libvirt/guest_xml.h"

namespace tenure::libvirt {

// Makes a start's checks of the images that a guest is about to gain, takes their leases for it,
// and lets the call run.
Result<> guard_gain(const std::string& guest, const std::string& xml, Gain gain);

}  // namespace tenure::libvirt
