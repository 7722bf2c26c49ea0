#include "protocol/trust/summons.h"

namespace tenure {
namespace {

constexpr Duration kListenEvery = 1s;

}  // namespace

Summons::Summons(Disks& disks, Roster& roster, size_t place)
    : disks_(disks),
      roster_(roster),
      place_(place),
      number_(std::max(roster.clock().next(), roster.board().marks().summons + 1)) {}

void Summons::post() { roster_.board().post(Marks{.summons = number_}); }

std::vector<std::pair<size_t, Pulse>> Summons::answers(const Reading& rings, HostId id) const {
  std::vector<std::pair<size_t, Pulse>> found;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const SectorNo sector = disks_.layout().pulse(id, slot);
    for (const size_t place : places_in(rings.intact(sector))) {
      const Pulse pulse = decode_pulse(rings.copy(place, sector));
      if (pulse.word.summons == number_ && pulse.stamp.epoch == roster_.record(id).stamp.epoch)
        found.emplace_back(place, pulse);
    }
  }
  return found;
}

bool Summons::is_answered(const Reading& rings, HostId id) const {
  return std::ranges::any_of(answers(rings, id), [this](const auto& answer) {
    return answer.second.word.unusable.test(place_);
  });
}

Task<> answer_summonses(Disks& disks, Roster& roster, Pulses& pulses) {
  Scheduler& scheduler = disks.scheduler();
  const auto unusable = [&] {
    const DiskSet unused = disks.all() & ~disks.usable();
    return unused.any() ? unused & disks.reached() : unused;
  };
  for (Pulse::Word word;; co_await scheduler.sleep(kListenEvery)) {
    co_await disks.changed().until([&] { return unusable().any(); });
    co_await roster.read({disks.layout().marks()}, {From::kOne, Lane::kHint});
    const Generation summons = roster.board().marks().summons;
    if (summons != word.summons) word = {summons};
    const DiskSet untold = unusable() & ~word.unusable;
    if (summons == 0 || untold.none()) continue;

    const Time heard = scheduler.now();
    const auto reread = [&] {
      return disks.where([&](size_t d) { return disks[d].label_read() >= heard; });
    };
    for (const size_t place : places_in(untold)) disks[place].ping();
    co_await disks.changed().until([&] { return (untold & unusable() & ~reread()).none(); },
                                   heard + disks.timers().refresh());
    word.unusable |= unusable() & reread();
    pulses.tell(word);
  }
}

}  // namespace tenure
