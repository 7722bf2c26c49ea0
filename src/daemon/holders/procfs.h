#pragma once

// What /proc says about a process.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>

namespace tenure::procfs {

uint64_t ticks_since_boot();

// In the same ticks. Keep this off the event loop: a process that is stuck in exec blocks it.
std::optional<uint64_t> started(pid_t pid);

std::optional<uid_t> effective_user(pid_t pid);

// Unset if the process has so many threads or children that listing them would take long.
std::optional<std::set<pid_t>> children(pid_t pid);

}  // namespace tenure::procfs
