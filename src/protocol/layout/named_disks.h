#pragma once

#include "protocol/types.h"

namespace tenure {

// The image disks of one or more holders of a lease. Their union would not do: a holder that names
// every disk would hide that the next one disagrees with another about where the image is.
struct NamedDisks {
  DiskSet all;
  DiskSet disputed;  // Those that some of the holders leave out. One that names none has no say.

  bool operator==(const NamedDisks&) const = default;

  NamedDisks& operator|=(const NamedDisks& more) {
    if (all.any() && more.all.any()) disputed |= all ^ more.all;
    disputed |= more.disputed;
    all |= more.all;
    return *this;
  }
  friend NamedDisks operator|(NamedDisks some, const NamedDisks& more) { return some |= more; }
};

}  // namespace tenure
