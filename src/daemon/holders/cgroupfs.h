#pragma once

// Holders' cgroups in the v2 hierarchy. Each is named for its holder, and lies inside the cgroup
// that the holder was in, so that every limit and every service manager still applies.
//
// Only `populated` suits the event loop. The rest takes a kernel lock that any move of a process
// holds for tens of milliseconds.

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/result.h"
#include "daemon/holders/ledger.h"

namespace tenure::cgroupfs {

using Path = std::filesystem::path;

// Empty if none is mounted.
Path find_hierarchy();

// Moves a process into a cgroup of its own, and then what it has forked meanwhile. Of its `older`
// children it takes only those that run the same program, as a pool of workers does. If that is
// unset it takes no child. The result is empty if it has exited.
Result<Path> enclose(const Path& hierarchy, pid_t pid, const std::optional<std::set<pid_t>>& older);

// Whether the process that it is named for is in it.
bool has_its_holder(const Path& cgroup);

// Starts the cgroup's ledger, unless it has one. A service manager removes a unit's cgroups when it
// stops, so an empty twin outside them all has the ledger too.
Result<ledger::Id> keep_ledger(const Path& cgroup);
// It may outlast the cgroup.
ledger::Id ledger_of(const Path& cgroup);
std::vector<ledger::Id> all_ledgers();

// Whether any thread in or under it has yet to end. True if that cannot be told.
bool populated(const Path& cgroup);

// The processes in or under it. It throws as procfs::text_of does.
std::vector<pid_t> members(const Path& cgroup);

// No fork can outrun this.
void kill(const Path& cgroup);

// False while it is in use.
bool remove(const Path& cgroup);

// The cgroups that any daemon has made, by holder.
std::multimap<pid_t, Path> survey(const Path& hierarchy);
// Those that are empty, except if their ledger is older than a file system: a lease may need that.
// There are none while another daemon is looking.
std::vector<Path> leftovers(const Path& hierarchy);

}  // namespace tenure::cgroupfs
