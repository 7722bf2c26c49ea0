#pragma once

// A saved guest has no lease, so it may have run elsewhere, and its old memory would then corrupt
// its filesystems. Tenure keeps no trace of a lease that was released. So the images themselves are
// compared with how they were at the save, both times under their leases. A restore that cannot be
// checked is refused.

#include <filesystem>
#include <functional>
#include <string>

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// Always fails, with `why` and the remedies.
Result<> refuse_restore(const Libvirtd& libvirtd, const std::string& guest, std::string_view why);

// False if a restore would compare nothing.
bool needs_note(const Libvirtd& libvirtd, const GuestStatus& guest);

// The caller must have the guest's leases, and nobody may have had them since its QEMU.
Result<> note_save(const Libvirtd& libvirtd, const GuestStatus& guest,
                   const std::filesystem::path& file);

// For the process that is about to become the guest's QEMU. `take_leases` returns 0 if it has, and
// so does this. If the process was given a save, it fails unless that is the one which was noted,
// and no image has changed.
Result<int> vet_launch(const Libvirtd& libvirtd, const GuestStatus& guest,
                       const std::function<int()>& take_leases);

// For the hook, before the CPUs run. Fails if QEMU has loaded a save that was not vetted.
Result<> check_vetted(const Libvirtd& libvirtd, const GuestStatus& guest);

}  // namespace tenure::libvirt
