#pragma once

// How the daemon knows a holder's descendants, even those that close every descriptor, clear their
// environment and call setsid.
//
// Linux keeps RLIMIT_LOCKS across fork and exec, and does not enforce it. A client sets its soft
// and hard limits to a random range, which only a privileged process can leave. A descendant that
// is itself a client picks a range inside that one, and so belongs to both trees.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <span>

#include "base/result.h"

namespace tenure::wire {

struct Mark {
  uint64_t low = 0;
  uint64_t high = 0;

  bool contains(const Mark& other) const { return low <= other.low && other.high <= high; }
  bool operator==(const Mark&) const = default;
};

bool is_inside_any(std::span<const Mark> marks, const Mark& mark);

// Gives this process a mark of its own. Later calls change nothing.
Result<> mark_this_process();

// The same for another process and its descendants, if it has no mark, or that of its parent or of
// this process. Without CAP_SYS_RESOURCE, another user's process stays as it is, and this fails if
// it has none.
Result<> give_own_mark(pid_t pid);
// Whether it would have a mark without that call.
bool has_a_clients_mark(pid_t pid);

// Unset if the process has no mark, or does not exist.
Result<std::optional<Mark>> read_mark(pid_t pid);

}  // namespace tenure::wire
