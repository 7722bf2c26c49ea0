#pragma once

#include <optional>
#include <vector>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"
#include "protocol/timers.h"

namespace tenure {

// What is fixed at format time.
struct Cluster {
  ClusterId id = 0;
  uint8_t disks = 0;
  Timers timers{};
  Layout layout;

  bool operator==(const Cluster&) const = default;
};

// What the first sectors of a disk say that it is.
struct Label {
  enum class Kind { kUnread, kBlank, kOtherData, kOtherVersion, kTenure };

  Kind kind = Kind::kUnread;
  Cluster cluster;    // For kTenure.
  uint8_t place = 0;  // For kTenure: this disk's number in the cluster.

  bool operator==(const Label&) const = default;
};

Extent encode_headers(const Cluster& cluster, size_t place);
// Either copy of the header will do.
Label decode_headers(const Bytes& sectors);

// The whole of a new disk but for its headers and areas.
Extent encode_fresh_hosts(const Cluster& cluster);

}  // namespace tenure
