#pragma once

// Reads the logs of events, through a daemon's links or straight from the disks.

#include <functional>
#include <string>

#include "base/scheduler.h"
#include "protocol/events/event_page.h"
#include "wire/messages.h"

namespace tenure::inspect {

inline constexpr Duration kPatienceWithEvents = 5s;

// Gives null if that disk fails, or is not to be used.
using ReadDisk = std::function<Task<Buffer>(size_t place, Range range)>;

// Reads the logs of some IDs, from `first` on. The batch is small enough for a daemon to make
// between two pulses, and its caller decodes it.
Task<Result<wire::EventBatch>> read_event_logs(Scheduler& scheduler, Cluster cluster,
                                               DiskSet places, ReadDisk read, WallTime since,
                                               HostId first);

}  // namespace tenure::inspect
