#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// Lets a save to that file run, takes over the guest's offers as its QEMU ends, and notes the save:
// see saved_guests.h. No hook could, since one may run late or twice. It fails, before the guest is
// stopped, if the save could not be noted.
Result<> guard_save(const std::string& guest, const std::filesystem::path& file);

}  // namespace tenure::libvirt
