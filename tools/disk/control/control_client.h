#pragma once

#include <string>

#include "base/result.h"
#include "disk/control/command.h"
#include "disk/medium/image_sector.h"
#include "disk/nbd/export_name.h"

namespace tenure::disk {

// For tests: sends one command to a tenure-disk's control socket, and blocks until it is in force.
// The lab, which must never block, has a client of its own.
Result<> send_command(const std::string& socket_path, const Command& command);

}  // namespace tenure::disk
