#include "protocol/trust/admission.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kFirstRest = 50ms;
constexpr Duration kLongestRest = 400ms;
constexpr Duration kRestAfterAFenceTime = 2s;
constexpr int kFencesToPost = 4;

Task<bool> others_show_the_mark(Disks& disks, Roster& roster, size_t place, uint32_t copy) {
  const SectorNo sector = disks.layout().marks();
  const Reading reading = co_await roster.read({sector}, From::kAll);
  roster.board().mend();
  co_return disks.is_majority(disks.where([&](size_t d) {
    return d != place && reading.intact(sector)[d] &&
           decode_marks(reading.copy(d, sector)).copies[place] >= copy;
  }));
}

Task<bool> keep_posting(Disks& disks, Roster& roster, size_t place, uint32_t copy) {
  while (!co_await others_show_the_mark(disks, roster, place, copy))
    co_await disks.scheduler().sleep(kFirstRest);
  co_return true;
}

bool has_open_claim(const Roster& roster) {
  for (HostId id = 1; id <= roster.size(); ++id) {
    const Epoch epoch = roster.newest_epoch(id);
    if (epoch > roster.record(id).stamp.epoch && !roster.retired(id, epoch)) return true;
  }
  return false;
}

}  // namespace

std::optional<HostId> unaware_host(const Roster& roster) {
  const std::vector<HostId>& live = roster.live_ids();
  const auto unaware = std::ranges::find_if(live, [&](HostId id) {
    return roster.record(id).replacements != roster.board().marks().replacements();
  });
  return unaware != live.end() ? std::optional(*unaware) : std::nullopt;
}

Task<bool> await_mark(Disks& disks, Roster& roster, size_t place, uint32_t copy) {
  const Time deadline = disks.scheduler().now() + kFencesToPost * disks.timers().fence;
  co_return co_await with_deadline(disks.scheduler(), deadline,
                                   keep_posting(disks, roster, place, copy)) == true;
}

// A host that is joining has no record yet, so unaware_host misses it. But each side writes before
// it reads, and so one sees the other:
//
//     The joiner closes its door,        and then reads the marks.
//     This host has posted the mark,     and then reads the doors.
Task<> admit_early(Disks& disks, Roster& roster, size_t place) {
  Scheduler& scheduler = disks.scheduler();
  const uint32_t copy = roster.board().marks().copies[place];
  const auto is_awaited = [&] {
    const Marks& marks = roster.board().marks();
    return marks.copies[place] == copy && marks.admitted[place] < copy;
  };
  const Time late = scheduler.now() + disks.timers().fence;
  for (Duration rest = kFirstRest; is_awaited(); rest = std::min(2 * rest, kLongestRest)) {
    co_await scheduler.sleep(scheduler.now() < late ? rest : kRestAfterAFenceTime);
    if (!co_await others_show_the_mark(disks, roster, place, copy)) continue;
    const Reading survey =
        co_await roster.read(survey_of(disks.layout()), {From::kMajority, Lane::kBallot});
    if (!survey.proves(survey.range()) || unaware_host(roster) || has_open_claim(roster)) continue;
    scheduler.reached("admission: every host heard of a replacement");
    Marks marks = roster.board().marks();
    marks.admitted[place] = copy;
    co_return roster.board().post(marks);
  }
}

}  // namespace tenure
