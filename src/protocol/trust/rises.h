#pragma once

#include "protocol/layout/sector.h"

namespace tenure {

// How often a host's pulse has been seen to rise on one disk, within one incarnation.
struct Rises {
  Stamp seen;
  int count = 0;

  void note(Stamp stamp) {
    if (stamp <= seen) return;
    count = stamp.incarnation() == seen.incarnation() ? count + 1 : 0;
    seen = stamp;
  }
  // Whether that pulse was made after the first look. The first rise may be a late write.
  bool show_new(Stamp stamp) const { return count >= 2 && stamp == seen; }
};

}  // namespace tenure
