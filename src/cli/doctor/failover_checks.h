#pragma once

#include "cli/doctor/doctor.h"

namespace tenure::doctor {

// How soon Linux gives up on a broken path to a disk, and how soon it takes a mended one back.
// `device` is the disk's folder in sysfs.
void check_failover(const Machine& machine, const std::string& name,
                    const std::filesystem::path& device, Check check);

// Whether a dead host can leave more writes in the disk's array than a short drain check outlasts.
void check_depth(const std::string& name, size_t total, Check check);

}  // namespace tenure::doctor
