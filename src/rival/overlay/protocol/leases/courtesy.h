#pragma once

// Stands in for the header through which Leases gets its three parts.

#include "protocol/hosts/membership.h"
#include "rival/courtesy.h"

namespace tenure {

using Ballots = rival::Ballots;
using Courtesy = rival::Courtesy;
using Handovers = rival::Entries;

}  // namespace tenure
