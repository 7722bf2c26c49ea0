#pragma once

#include <string>

#include "base/result.h"
#include "disk/command.h"
#include "disk/export_name.h"
#include "disk/image_sector.h"

namespace tenure::disk {

// Sends one command to a tenure-disk's control socket, on a connection of its own, and blocks until
// it is in force. That takes well under a millisecond, except for a Snapshot. Any thread may call.
Result<> send_command(const std::string& socket_path, const Command& command);

}  // namespace tenure::disk
