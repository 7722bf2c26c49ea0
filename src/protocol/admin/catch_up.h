#pragma once

#include "protocol/admin/workbench.h"

namespace tenure {

// Gives each sealed disk the newest wills, cordons and events that any has. Hosts take a new
// revision's disks as whole, though most of them may have been restored. A disk whose label has no
// wills for that cluster must have been filled.
Task<Chore<>> catch_up(Workbench& bench, Cluster cluster);

}  // namespace tenure
