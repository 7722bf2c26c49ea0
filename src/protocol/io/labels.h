#pragma once

// How a disk's label is read, and how a bad copy of it is mended.

#include <functional>
#include <optional>

#include "protocol/layout/header.h"

namespace tenure {

struct LabelReading {
  Label label;
  // Set if one copy of an open disk's header is bad. Any host that uses the disk may write it,
  // because all would write the same bytes.
  std::optional<Extent> mend;
};

// Sends one read to the disk.
using ReadSectors = std::function<void(Range, std::function<void(Result<Buffer>)>)>;

// One small read of a Tenure disk, and a second of any other. `disk` gives only its size.
void read_label(const Disk& disk, const ReadSectors& read,
                std::function<void(Result<LabelReading>)> done);

}  // namespace tenure
