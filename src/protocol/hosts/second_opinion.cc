#include "protocol/hosts/second_opinion.h"

namespace tenure {

Task<> hear_prompt_disks(Disks& disks, Roster& roster, const Reading& reading, Ranges ranges,
                         Lane lane, Duration patience) {
  if (ranges.size() == 0) co_return;
  const DiskSet prompt = disks.answering() & disks.where([&](size_t d) {
    return !disks[d].in_doubt() && disks[d].delay() + disks[d].queue().backlog(lane) < kPrompt;
  });
  const DiskSet unheard = prompt & ~reading.answered();
  if (unheard.none()) co_return;
  Scheduler& scheduler = disks.scheduler();
  scheduler.reached("roster: heard a disk beyond the majority");
  const Duration took = scheduler.now() - reading.started();
  co_await with_deadline(scheduler, scheduler.now() + took + patience,
                         roster.read(std::move(ranges), {From::kThese, lane, unheard}));
}

Ranges thinly_attested_records(const Disks& disks, const Roster& roster, const Reading& reading) {
  Ranges ranges;
  const Layout& layout = disks.layout();
  for (const HostId id : roster.live_ids()) {
    const SectorNo sector = layout.record(id);
    if (reading.contains(sector) && roster.record(id).misses_a_disk &&
        !disks.is_majority(reading.at_least(sector, roster.record(id).stamp))) {
      ranges.add({sector});
    }
  }
  return ranges;
}

}  // namespace tenure
