// The load's handovers.

#include "sim/seed/load.h"
#include "sim/world/handover.h"

namespace tenure::sim {

Duration Load::any_delay() {
  return random_.chance(0.6) ? random_.up_to(8 * world_.setup().speed.latency)
                             : random_.any_scale(1ms, 2 * world_.setup().timers.fence);
}

// `act` runs on a random host that is up, unless the load has stopped.
void Load::later(Duration delay, std::function<void(Boot&)> act) {
  world_.context().timeline.after(delay, [this, run = run_, act = std::move(act)] {
    Boot* boot = world_.boot(random_.below(world_.setup().hosts));
    if (run == run_ && boot != nullptr) act(*boot);
  });
}

void Load::hand_over(Boot& /*boot*/) {
  const std::string lease = random_.pick(leases_);
  for (const HostNumber host : world_.hosts_up()) {
    if (world_.boot(host)->clients().holdings().contains(lease)) return move(host, lease);
  }
}

// Hosts present a generation that is held, and may never be offered.
void Load::present_early(Boot& /*boot*/) {
  const std::string lease = random_.pick(leases_);
  for (const HostNumber host : world_.hosts_up()) {
    const auto& holdings = world_.boot(host)->clients().holdings();
    if (const auto held = holdings.find(lease); held != holdings.end())
      return disturb(host, lease, held->second.generation);
  }
}

void Load::move(HostNumber from, const std::string& lease) {
  const Setup& setup = world_.setup();
  const Clients::Holding& holding = world_.boot(from)->clients().holdings().find(lease)->second;
  const Generation generation = holding.generation;
  const bool may_be_a_guest = holding.writer != nullptr && !holding.ask.shared && !holding.ending;
  if (may_be_a_guest && !holding.is_leaving && random_.chance(0.3)) return migrate(from, holding);
  const auto adjust = [this, run = run_](Ask& ask) {
    if (random_.chance(0.4)) ask.hold = random_.any_scale(1us, 10ms);
    if (random_.chance(0.2)) ask.wait = 0s;
    if (random_.chance(0.7)) return;
    // A chain.
    ask.hold = longest_hold_;
    ask.done = [this, run, done = ask.done](const AcquireResult& result) {
      done(result);
      if (run == run_) later(any_delay(), [this](Boot& boot) { hand_over(boot); });
    };
  };
  start_handover(world_, {.from = from,
                          .to = random_.some(random_.pick({0, 1, 1, 1, 2, 3}), setup.hosts),
                          .lease = lease,
                          .wait = random_.chance(0.5) ? any_delay() : 3 * setup.timers.fence,
                          .carry = random_.up_to(4 * setup.speed.latency),
                          .closes = random_.chance(0.6),
                          .adjust = adjust});
  disturb(from, lease, generation);
}

// A guest prepares a clean offer, and copies its memory. A write may fail before or after the
// first.
void Load::migrate(HostNumber from, const Clients::Holding& guest) {
  const std::string lease = guest.ask.lease;
  const Duration every = *guest.ask.write_every;
  const auto if_still_there = [=, this](Duration delay, std::function<void(Clients&)> act) {
    later(delay, [=, this](Boot&) {
      Boot* boot = world_.boot(from);
      if (boot != nullptr && boot->clients().holdings().contains(lease)) act(boot->clients());
    });
  };
  if (faults_ != nullptr && random_.chance(0.5)) {
    faults_->cut({from}, {world_.context().image_disk(lease)}, Cut::kErrorsThatLand, every,
                 Traffic::kWrites);
  }
  const Duration begins = random_.pick<Duration>({0s, every});
  if_still_there(begins, [lease, multipath = random_.chance(0.5)](Clients& clients) {
    clients.prepare_to_leave(lease, multipath);
  });
  if_still_there(every + random_.any_scale(1ms, 3s), [=, this](Clients&) { move(from, lease); });
}

// Third hosts poll, others present the generation at any time, and the giver may give up.
void Load::disturb(HostNumber giver, const std::string& lease, Generation generation) {
  for (uint32_t left = random_.pick({0, 2, 8}); left > 0; --left) {
    later(any_delay(), [=, this](Boot& boot) {
      Ask ask = make_ask(lease);
      ask.hold = random_.any_scale(1us, 10ms);
      if (random_.chance(0.5)) ask.presents = random_.chance(0.95) ? generation : random_.next();
      boot.clients().acquire(std::move(ask));
    });
  }
  if (random_.chance(0.8)) return;
  Clients& clients = world_.boot(giver)->clients();
  later(any_delay(), [=, &clients](Boot&) { clients.close_offer(lease, generation); });
}

}  // namespace tenure::sim
