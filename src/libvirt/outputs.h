#pragma once

// The paths besides images that libvirtd, QEMU or a helper empties, writes or replaces at a user's
// word. None of them asks for a lease, or heeds QEMU's own locks.

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

// Fails if a log, a socket or the like in a definition or a device's XML may be an image in use.
Result<> check_outputs(const std::string& xml);

// Fails if a socket that is made at that path would replace data.
Result<> check_new_socket(const std::string& path);
// The same for a migration's URI. Only a "unix:" one has a socket.
Result<> check_socket_of(const std::string& uri);

}  // namespace tenure::libvirt
