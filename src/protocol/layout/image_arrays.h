#pragma once

#include "protocol/layout/entry.h"
#include "protocol/layout/step.h"

namespace tenure {

// Says where a lease's holders may write today, given the disks that they once named.
//
// A running guest's image can move off an array, whose disk is then removed, while its lease still
// names that disk. So such a lease's disks are *not known*, and it may write to any array. Never
// cut a lease's disks down to the present ones: no disks would then read as "writes nowhere".
class ImageArrays {
 public:
  // For a reader that knows nothing of the cluster's disks, and so takes every name as it is.
  ImageArrays() = default;
  ImageArrays(DiskSet all, const Step& step)
      : all_(all), staying_(step.leaving ? all & ~step.moving : all) {}

  bool knows(DiskSet named) const { return (named & ~staying_).none(); }

  DiskSet of(DiskSet named) const;
  NamedDisks of(const NamedDisks& named) const;
  Entry of(Entry entry) const;
  // Those that the lease may write to, though it does not name them.
  DiskSet unnamed(DiskSet named) const { return of(named) & ~named; }

 private:
  DiskSet all_ = ~DiskSet();
  DiskSet staying_ = ~DiskSet();
};

}  // namespace tenure
