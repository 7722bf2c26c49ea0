#pragma once

#include <string>

#include "base/result.h"
#include "disk/command.h"
#include "disk/export_name.h"
#include "disk/image_sector.h"

namespace tenure::disk {

// For tests: sends one command to a tenure-disk's control socket, and blocks until it is in force.
// The lab, which must never block, has a client of its own.
Result<> send_command(const std::string& socket_path, const Command& command);

}  // namespace tenure::disk
