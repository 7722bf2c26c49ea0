#pragma once

// A saved guest has no lease, so it may have run elsewhere, and its old memory would then corrupt
// its filesystems. Tenure keeps no trace of a lease that was released. So the images themselves are
// compared with how they were at the save, both times under their leases. A restore that cannot be
// checked is refused.

#include <string>

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// For the hook, whenever the guest's QEMU has ended.
Result<> note_saved_images(const Libvirtd& libvirtd, const std::string& guest,
                           const std::string& definition);

// Once a save to that file has returned. If the guest was noted after `began`, only a file with
// just this one's date is taken for that save.
Result<> note_save_file(const Libvirtd& libvirtd, const std::string& guest,
                        const std::filesystem::path& file, std::filesystem::file_time_type began);

// For the hook, as a restore begins. Fails unless this is the save that was noted.
Result<> begin_restore(const Libvirtd& libvirtd, const std::string& guest,
                       const std::string& definition);

// Call it once a starting guest has its leases. In a restore, it fails if an image has changed.
Result<> check_saved_images(const Libvirtd& libvirtd, const GuestStatus& guest);

}  // namespace tenure::libvirt
