#pragma once

// The paths besides images that QEMU or virtlogd empties, writes or replaces at a user's word.
// Neither asks for a permit, or heeds QEMU's own locks.

#include <string>

#include "base/result.h"

namespace tenure::libvirt {

bool is_locked_by_qemu(const std::string& path);

// Fails if a log, a socket or the like in a definition or a device's XML may be an image in use.
Result<> check_outputs(const std::string& xml);

// Fails if a socket that is made at that path would replace data.
Result<> check_new_socket(const std::string& path);
// The same for a migration's URI. Only a "unix:" one has a socket.
Result<> check_socket_of(const std::string& uri);

}  // namespace tenure::libvirt
