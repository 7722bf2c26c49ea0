#pragma once

// Just enough of the released disk formats to stop such a cluster and upgrade it. Each reader
// shares only the frame of a sector with today's format, and never changes.

#include <optional>

#include "protocol/admin/remains.h"

namespace tenure {

struct OldFormat {
  // Where the header's two copies lie.
  Range headers;
  // Of the label's timers, only `renew`, `fence` and `drain` are set. Of its layout, only the
  // number of IDs means anything.
  std::optional<Label> (*decode_headers)(const Bytes& headers);
  // Those headers, with what maintenance has changed in the label.
  Extent (*relabel)(const Bytes& headers, const Label& label);
  // The sectors that show which hosts live, and how high generations have come.
  Range (*survey)(HostId ids);
  Remains (*decode_remains)(const Label& label, const Bytes& survey);
  // Where a drain check may write. A frozen run can go on doing so after the upgrade, so these lie
  // before today's headers.
  Range (*probes)(HostId ids);
};

extern const OldFormat kFormat1;  // Tenure 0.1 wrote it.
extern const OldFormat kFormat2;  // Tenure 0.2 and 0.3 did.

// For a label that is_old().
const OldFormat& format_of(const Label& label);
// As decode_start, but the label of an old format comes with its fields.
Label decode_any_start(const Bytes& start);
// What takes the place of an old cluster's timers.
Result<Timers> carry_over(const Timers& old);

}  // namespace tenure
