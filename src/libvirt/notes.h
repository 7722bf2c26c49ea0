#pragma once

// What libvirtd's status does not say of a guest's images. It is noted in /run.

#include <string>
#include <vector>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// A file's identity goes with it, and libvirt deletes a backup's scratch file before its release.
void note_identity(const Libvirtd& libvirtd, const GuestStatus& guest, const std::string& image);
// The leases that a noted image had, if it has been deleted and QEMU has closed it.
std::vector<std::string> leases_of_deleted(const Libvirtd& libvirtd, const GuestStatus& guest,
                                           const std::string& image);

// The images that a call is about to make the guest read. An unplug meanwhile must leave their
// shares, which the call may count on. Each note replaces the last, and waits for such an unplug.
void note_coming(const Libvirtd& libvirtd, const std::string& guest,
                 const std::vector<std::string>& images);
struct Coming {
  FileDescriptor lock;  // The note stays as it is for as long as this is open.
  std::vector<std::string> images;
};
Coming read_coming(const Libvirtd& libvirtd, const std::string& guest);

}  // namespace tenure::libvirt
