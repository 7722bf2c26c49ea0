#pragma once

// Until every disk has drained for an ID's earlier holders, its filter covers their leases. That
// also matches names that they never had, and does not say where they wrote. So the ID's holder
// lists those leases in its area, each in a *bequest*. The list counts only if it is whole.

#include <map>
#include <optional>
#include <span>
#include <string>

#include "protocol/layout/entry.h"
#include "protocol/roster/roster.h"

namespace tenure {

using Bequests = std::map<std::string, NamedDisks>;  // The image disks of each lease.

// For an ID whose last record is in the roster. Unset if every disk has drained for it, or if its
// area does not show every lease.
Task<std::optional<Bequests>> read_bequests(Disks& disks, const Roster& roster, HostId id);
// Their names point into `bequests`.
std::vector<Entry> entries_for(const Bequests& bequests);

// Whether the entries, which must be of one epoch, include the whole list.
bool lists_bequests(std::span<const Entry> entries);
// Where the earlier holders of that lease wrote, by a whole list that is sorted by name.
NamedDisks bequeathed(std::span<const Entry> entries, std::string_view lease);

}  // namespace tenure
