#pragma once

// The other files that the header of a qcow2 image names, or the descriptor of a VMDK.

#include <vector>

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// The backing files that the header of a qcow2 file names, and theirs, as libvirt will find them.
// It fails if they cannot all be found that way.
Result<std::vector<Overlay>> backing_files_of(Overlay overlay);

// Fails if the image has an external data file that other hosts may reach, or if its header cannot
// be read. Do not ask it of a raw disk, whose first bytes are its guest's.
Result<> check_data_file(const GuestStatus::Disk& disk, const Settings& settings);
// The same for each of its images in those formats.
Result<> check_data_files(const GuestStatus& guest, const Settings& settings);

}  // namespace tenure::libvirt
