#pragma once

#include "protocol/io/reading.h"
#include "protocol/layout/cell.h"

namespace tenure {

// The table's note on each disk, as this host last read it. It lists the IDs that have no pages,
// which the rows' notes do not cover.
class Head {
 public:
  explicit Head(const Layout& layout) : layout_(&layout) {}

  // Returns whether any note is new.
  bool learn(const Reading& reading);
  DiskSet read_since(Time time) const;

  // The IDs up to `last` that the notes list. Unset unless, on every disk of the reading, the
  // table's flag has the nonce of the note that is known here.
  std::optional<std::vector<HostId>> unpaged(const Reading& reading, HostId last) const;
  // The disks of the reading for which that does not hold.
  DiskSet stale_in(const Reading& reading) const;

 private:
  const Layout* layout_;
  std::array<std::optional<TableNote>, kMaxDisks> notes_;
  std::array<Time, kMaxDisks> read_at_{};
};

}  // namespace tenure
