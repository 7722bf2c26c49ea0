#pragma once

#include "cli/doctor/doctor.h"

namespace tenure::doctor {

// How soon Linux gives up on a broken path to a disk, and how soon it takes a mended one back.
// `device` is the disk's folder in sysfs.
void check_failover(const Machine& machine, const std::string& name,
                    const std::filesystem::path& device, Check check);

}  // namespace tenure::doctor
