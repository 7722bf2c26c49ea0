#include "protocol/io/queue_bound.h"

#include <algorithm>

namespace tenure {
namespace {

uint32_t bound_that_covers(size_t depth) {
  const size_t steps = (depth + kLeastQueueBound - 1) / kLeastQueueBound;
  return std::clamp<size_t>(steps * kLeastQueueBound, kLeastQueueBound, kMostQueueBound);
}

}  // namespace

Result<> check_queue_bound(const Result<size_t>& depth, uint32_t bound) {
  if (!depth) return failure("{}", depth.error());
  if (*depth <= bound) return {};
  return failure(
      "this host can have {} requests in flight to one array, but a takeover outlasts only {}. "
      "Shorten its queues, as `tenure doctor` explains, or stop every host and run "
      "`tenure maintain --queue {}`",
      *depth, bound, bound_that_covers(*depth));
}

Result<> check_queue_bound(const Disks& disks) {
  if (!disks.identified() || !disks.scheduler().defends("deep-queues-are-refused")) return {};
  Result<> within;
  for (size_t place = 0; within && place < disks.size(); ++place) {
    if (disks.all()[place])
      within = check_queue_bound(disks[place].disk().queue_depth(), disks.cluster().queue_bound);
  }
  return within;
}

void note_own_queues(Disks& disks) {
  for (const size_t place : places_in(disks.all())) {
    const size_t depth = disks[place].disk().queue_depth().value_or(0);
    if (depth > disks.deepest_queue()) disks.note_queue(bound_that_covers(depth));
  }
}

uint32_t queue_bound_for(const std::vector<Disk*>& disks) {
  size_t depth = 0;
  for (const Disk* disk : disks) depth = std::max(depth, disk->queue_depth().value_or(0));
  return bound_that_covers(depth);
}

Result<> check_queue_bound_range(uint32_t bound) {
  if (bound >= kLeastQueueBound && bound <= kMostQueueBound) return {};
  return failure("--queue must be from {} to {}", kLeastQueueBound, kMostQueueBound);
}

}  // namespace tenure
