#include "protocol/layout/image_arrays.h"

namespace tenure {

DiskSet ImageArrays::of(DiskSet named) const { return knows(named) ? named : all_; }

NamedDisks ImageArrays::of(const NamedDisks& named) const {
  if (knows(named.all)) return named;
  return {of(named.all), named.disputed.any() ? all_ : DiskSet()};
}

Entry ImageArrays::of(Entry entry) const {
  if (entry.is_abandoned()) {
    entry.undrained = (entry.undrained | unnamed(entry.image_disks)) & all_;
    entry.connected = (entry.connected | unnamed(entry.image_disks)) & all_;
  }
  entry.name_disks(of(entry.named_disks()));
  return entry;
}

}  // namespace tenure
