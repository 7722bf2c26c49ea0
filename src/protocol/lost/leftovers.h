#pragma once

#include "protocol/io/raw_disk.h"

namespace tenure::wills {

// For maintenance, once every host has ended: the name of a lost lease that has a definition, if
// the disks show any.
Task<Result<std::optional<std::string>>> find_lost_guest(std::vector<RawDisk*> disks,
                                                         Cluster cluster);

}  // namespace tenure::wills
