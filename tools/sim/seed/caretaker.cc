#include "sim/seed/caretaker.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr Duration kRound = 300ms;

}  // namespace

Caretaker::Caretaker(World& world, bool careless, std::function<void(HostNumber)> starting)
    : world_(world),
      random_(world.context().random),
      starting_(std::move(starting)),
      ids_(careless ? random_.pick({Ids::kAutomatic, Ids::kAutomatic, Ids::kOwn, Ids::kShared})
                    : Ids::kAutomatic),
      clones_(careless && random_.chance(0.25)),
      restarting_(random_.pick({0.02, 0.1, 0.3, 1.0})) {
  const auto spread = random_.pick<Duration>({1us, 5ms, 100ms, 2500ms});
  for (const HostNumber host : world.all_hosts()) {
    world.context().timeline.after(random_.up_to(spread), [this, host] { start(host); });
  }
  world.context().timeline.after(spread + kRound, [this] { make_round(); });
}

void Caretaker::heal() { healed_ = world_.now(); }

void Caretaker::make_round() {
  if (stopped_) return;
  const bool healed = world_.now() >= healed_;
  for (const HostNumber host : world_.all_hosts()) {
    Boot* boot = world_.boot(host);
    if (boot == nullptr) {
      if (healed || random_.chance(restarting_)) start(host);
    } else if (healed && hopeless(*boot)) {
      boot->power_off(judge::Why::kKilled);
    }
  }
  world_.context().timeline.after(kRound, [this] { make_round(); });
}

void Caretaker::start(HostNumber host) {
  starting_(host);
  world_.start(host, pick_options(host));
}

BootOptions Caretaker::pick_options(HostNumber host) {
  BootOptions options;
  options.clock_rate = 1 + random_.pick({-0.499, -0.499, 0.0, 0.499, 0.499}) * kMostDrift;
  if (random_.chance(0.1)) {
    options.watchdog = {.timeout = world_.setup().timers.watchdog_least, .fixed = true};
  }
  if (world_.setup().longer_fence > 0s && random_.chance(0.4))
    options.watchdog = {.step = Seconds(random_.between(1, 3)), .counts = random_.pick({1, 2})};
  if (clones_ && random_.chance(0.7)) options.name = "clone";
  // The last IDs may lie behind gates.
  const HostId last = world_.setup().ids;
  if (ids_ == Ids::kOwn) options.host_id = last != 0 ? last - host : host + 1;
  if (ids_ == Ids::kShared && world_.now() < healed_ && random_.chance(0.8)) {
    options.host_id = random_.between(1, 2);
  }
  return options;
}

bool Caretaker::hopeless(Boot& boot) {
  // While the watchdog runs, it is the watchdog's job.
  if (boot.fence().fires_at() != kForever) return false;
  const std::string& error = boot.daemon().fatal_error();
  // One that gives up with nothing wrong stays as it is, and fails the demand that it join.
  if (!error.empty() && boot.started() >= healed_) return false;
  if (!error.empty() || !boot.daemon().process().alive() || !boot.fence().feeder().alive()) {
    return true;
  }
  const std::optional<HostId> wanted = boot.options().host_id;
  return wanted && std::ranges::any_of(world_.members(), [&](HostNumber rival) {
           return world_.boot(rival)->daemon().id() == wanted;
         });
}

}  // namespace tenure::sim
