#pragma once

// The processes that a holder has started under one grant.

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace tenure {

// A place in the order in which this host's processes began. Linux dates them only to 10 ms, so the
// last process ID that it had given out tells those of one tick apart.
struct Birth {
  static Birth now();
  static Birth never() { return {.ticks = INT64_MAX}; }

  bool is_before(const Birth& other) const;

  uint64_t ticks = 0;
  pid_t pid = 0;
};

struct Offspring {
  // Whether that descendant of the holder is one of them. True if it has just gone, as it may have
  // left a child. Keep this off the event loop, like procfs::started.
  bool include(pid_t holder, pid_t descendant) const;
  bool is_awaited() const { return given_up.ticks != 0; }

  Birth granted;
  Birth given_up;
  // The children of these threads of the holder are left out: they work under other leases.
  std::set<pid_t> other_threads{};
};

}  // namespace tenure
