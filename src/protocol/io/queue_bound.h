#pragma once

#include "protocol/io/disks.h"

namespace tenure {

// A drain check outlasts Cluster::queue_bound writes until its host hears of more, so a host that
// could leave more behind must not begin to write. The errors have the remedy.
Result<> check_queue_bound(const Disks& disks);
Result<> check_queue_bound(const Result<size_t>& depth, uint32_t bound);

// Raises Disks::deepest_queue if this host's own queues have outgrown it.
void note_own_queues(Disks& disks);

// The bound that suits hosts like this one, as far as its connections can be counted.
uint32_t queue_bound_for(const std::vector<Disk*>& disks);
// For a bound that an operator has given.
Result<> check_queue_bound_range(uint32_t bound);

}  // namespace tenure
