#include "protocol/core/doors.h"

namespace tenure {
namespace {

// A bad door matters only to the ID's next claim.
constexpr int kRenewalsBetweenLooks = 8;

}  // namespace

Task<> keep_mending_doors(Disks& disks, size_t place, HostId id, Epoch epoch,
                          std::function<bool()> may_write) {
  Link& link = disks[place];
  const Range doors = disks.layout().doors(id);
  for (int renewals = kRenewalsBetweenLooks;;) {
    co_await disks.scheduler().sleep(renewals * disks.timers().refresh());
    const Buffer found =
        may_write() && !link.trouble() ? co_await link.read(doors, Lane::kHint) : nullptr;
    // After a failed read, the link soon knows which sectors are unreadable.
    renewals = found ? kRenewalsBetweenLooks : 1;
    for (const Epoch closed : {epoch - 1, epoch}) {
      const SectorNo door = disks.layout().door(id, closed);
      if (!found || !may_write() ||
          is_intact(sector_at(*found, door - doors.first), disks.cluster().id, door)) {
        continue;
      }
      disks.scheduler().reached("doors: mended one");
      co_await link.write(
          {ExtentBuilder(disks.cluster().id, door).begin_sector({closed, 0}).finish()},
          Lane::kHint);
    }
  }
}

}  // namespace tenure
