#include "daemon/holders/offspring.h"

#include <unistd.h>

#include "platform/procfs.h"

namespace tenure {

// A process that begins between the two looks has a later tick, or a later number in the same one.
Birth Birth::now() {
  const uint64_t ticks = procfs::ticks_since_boot();
  return {ticks, procfs::last_pid()};
}

bool Birth::is_before(const Birth& other) const {
  // No tick sees this many forks, so a number that is lower by more has wrapped around.
  constexpr pid_t kMostInATick = 10'000;
  if (ticks != other.ticks) return ticks < other.ticks;
  return other.pid > pid ? other.pid - pid < kMostInATick : pid - other.pid >= kMostInATick;
}

bool Offspring::include(pid_t holder, pid_t descendant) const {
  if (descendant == holder) return false;
  // A holder in a container may adopt orphans, and numbers its threads differently.
  const bool shows_ancestry = procfs::pid_namespace(holder) == procfs::pid_namespace(getpid());
  for (pid_t pid = descendant;;) {
    const std::optional<uint64_t> started = procfs::started(pid);
    const std::optional<pid_t> parent = procfs::parent(pid);
    if (!started || !parent) return true;
    const Birth birth{*started, pid};
    if (pid == descendant && !granted.is_before(birth)) return false;
    const bool began_meanwhile = granted.is_before(birth) && !given_up.is_before(birth);
    // Nothing says who started an orphan.
    if (*parent == 0 || !shows_ancestry) return true;
    if (*parent == holder)
      return began_meanwhile && !procfs::was_started_by(pid, holder, other_threads);
    // Its parent may be a fork server, which starts processes for every thread.
    if (began_meanwhile) return true;
    pid = *parent;
  }
}

}  // namespace tenure
