#include "model/cache/trip.h"

namespace tenure::model::cache {
namespace {

Task<> land(World& world, Time when, std::function<void()> effect) {
  co_await world.time.scheduler().sleep_until(when);
  effect();
}

}  // namespace

Time Trip::arrival_after(Duration lag) {
  const Time arrival = world_.time.now() + lag;
  last_arrival_ = std::max(last_arrival_, arrival);
  return arrival;
}

// Most of the races need one write to be slower than another host's whole ballot.
Time Trip::next_landing() {
  const bool slow = world_.strikes(world_.weather.slow_write);
  return arrival_after(slow ? world_.time.about(15ms) : world_.lag());
}

bool Trip::send(const Effect& effect) {
  if (cut_off_) return false;
  if (world_.strikes(world_.weather.failing)) {
    while (world_.time.chance(0.7)) {
      const Duration delay = world_.time.about(world_.time.one_of({1ms, 30ms, 300ms}));
      world_.writes.spawn(land(world_, world_.time.now() + delay, effect));
    }
    return false;
  }
  // The transport may deliver it more than once before it is acknowledged.
  do {
    world_.writes.spawn(land(world_, next_landing(), effect));
  } while (world_.strikes(world_.weather.failing));
  return true;
}

Nonce Trip::write_nonce(Nonce& sector) {
  const Nonce nonce = world_.time.random();
  const Effect effect = [&sector, nonce] { sector = nonce; };
  ok_ &= send(effect) || (!world_.keeps(Rule::kNonceIsSentOnce) && send(effect));
  return nonce;
}

void Trip::send_own(Effect effect) {
  const bool fails = world_.strikes(world_.weather.failing);
  ok_ &= !fails;
  if (cut_off_ || (fails && world_.time.chance(0.5))) return;
  const auto unless_ended = [&world = world_, sender = link_.self.incarnation,
                             effect = std::move(effect)] {
    if (world.fates[sender].verdict == Fate::kNoVerdict) effect();
  };
  world_.writes.spawn(land(world_, next_landing(), unless_ended));
}

Task<bool> Trip::finish() {
  Scheduler& scheduler = world_.time.scheduler();
  std::ranges::sort(reads_, {}, &std::pair<Time, Effect>::first);
  for (const auto& [when, effect] : reads_) {
    co_await scheduler.sleep_until(when);
    effect();
  }
  co_await scheduler.sleep_until(last_arrival_);
  // The disk may forget while its answer is on the way.
  ok_ &= link_.session == world_.disks[link_.disk].session;
  co_await scheduler.sleep(world_.lag());
  co_return ok_;
}

Task<bool> all_succeed(World& world, std::vector<Task<bool>> steps) {
  bool succeeded = true;
  const auto run = [&](Task<bool>& step) -> Task<> {
    if (!co_await step) succeeded = false;
  };
  std::vector<Task<>> running;
  std::ranges::transform(steps, std::back_inserter(running), std::cref(run));
  co_await run_together(world.time.scheduler(), std::move(running));
  co_return succeeded;
}

}  // namespace tenure::model::cache
