#pragma once

#include <filesystem>
#include <string>

#include "judge/files/workload.h"

namespace tenure::lab {

// Holds a host's sockets and logs, and its local disk: the folder `state`.
std::filesystem::path host_folder(judge::HostNumber host);

// Sets up the host's local disk for a boot, and returns the host name that is saved there.
std::string prepare_local_disk(judge::HostNumber host, judge::HostState state,
                               judge::HostNumber clone_of);

}  // namespace tenure::lab
