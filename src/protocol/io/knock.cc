#include "protocol/io/knock.h"

namespace tenure {

Task<bool> knock(Disks& disks, Duration wait) {
  if (disks.answering().none()) co_return false;
  Link& link = disks[places_in(disks.answering()).front()];
  const Range door{Layout::scratch().first};
  const std::vector probe{
      ExtentBuilder(0, door.first).begin_sector({0, disks.scheduler().random()}).finish()};
  if (!co_await link.write(probe, Lane::kUrgent, Link::Contents::kSame)) co_return true;
  co_await disks.scheduler().sleep(wait);
  const Buffer found = co_await link.read(door, Lane::kUrgent);
  co_return !found || *found == *probe.front().data;
}

}  // namespace tenure
