#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "libvirt/guest_xml.h"

namespace tenure::libvirt {

// The backing files that the header of a qcow2 file names, and theirs, as libvirt will find them.
// It fails if they cannot all be found that way.
Result<std::vector<std::string>> backing_files_of(Overlay overlay);

}  // namespace tenure::libvirt
