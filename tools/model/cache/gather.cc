#include "model/cache/gather.h"

namespace tenure::model::cache {

DiskSet disks_in(const Sessions& sessions) { return unbroken(sessions, sessions); }

DiskSet unbroken(const Sessions& earlier, const Sessions& later) {
  DiskSet disks;
  for (int disk = 0; disk < kMostDisks; ++disk)
    disks[disk] = earlier[disk] != 0 && earlier[disk] == later[disk];
  return disks;
}

Task<Sessions> gather(Self& self, std::function<Task<bool>(Link)> step,
                      std::function<bool(DiskSet)> enough) {
  World& world = self.world;
  Sessions sessions{};
  DiskSet ended;
  Signal changed(world.time.scheduler());
  const auto run_on = [&](Link link) -> Task<> {
    if (co_await step(link)) sessions[link.disk] = link.session;
    ended.set(link.disk);
    changed.notify();
  };
  Tasks steps;
  for (int disk = 0; disk < world.weather.disks; ++disk) steps.spawn(run_on({self, disk}));
  const auto all_ended = [&] { return world.is_everything(ended); };
  co_await changed.until([&] { return all_ended() || enough(disks_in(sessions)); });
  co_await changed.until(all_ended, world.time.now() + (world.strikes(0.5) ? 0ms : 20ms));
  co_return sessions;
}

Task<> on_a_majority(Self& self, std::function<Task<bool>(Link)> step) {
  const auto ping = [](Link link) -> Task<bool> { co_return co_await Trip(link).finish(); };
  const auto majority = [&](DiskSet disks) { return self.world.is_majority(disks); };
  for (;;) {
    const Sessions done = co_await gather(self, step, majority);
    if (majority(unbroken(done, co_await gather(self, ping, majority)))) co_return;
  }
}

}  // namespace tenure::model::cache
