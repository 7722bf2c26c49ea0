#include "sim/world/handover.h"

#include <memory>

namespace tenure::sim {
namespace {

struct Move : std::enable_shared_from_this<Move> {
  Move(World& world, Handover plan)
      : world(world),
        plan(std::move(plan)),
        giver(world.boot(this->plan.from)->clients()),
        deadline(world.now() + this->plan.wait) {}

  void start() {
    const auto self = shared_from_this();
    giver.offer(plan.lease, [self](const std::optional<Ask>& ask) { self->on_offer(ask); });
    world.context().timeline.after(plan.wait + 2 * plan.carry + 1ms,
                                   [self] { self->give_up(judge::Outcome::kTimeout); });
  }

  void on_offer(const std::optional<Ask>& ask) {
    if (!ask) return give_up(judge::Outcome::kSkipped);
    const auto self = shared_from_this();
    giver.process().after(time_left(),
                          [self, ask] { self->giver.take_back(ask->lease, ask->presents); });
    for (const HostNumber host : std::exchange(plan.to, {}))
      world.context().timeline.after(plan.carry, [self, host, ask] { self->present(host, *ask); });
  }

  void give_up(judge::Outcome outcome) {
    for (const HostNumber host : std::exchange(plan.to, {})) plan.missed(host, outcome);
  }

  void present(HostNumber host, Ask ask) {
    Boot* receiver = world.boot(host);
    if (receiver == nullptr || receiver->clients().shutting_down())
      return plan.missed(host, judge::Outcome::kSkipped);
    ask.line = plan.line;
    ask.wait = std::max<Duration>(time_left(), 1us);
    ask.done = [self = shared_from_this(), offer = ask.presents](const AcquireResult& result) {
      if (result.outcome != AcquireResult::Outcome::kGranted || !self->plan.closes) return;
      self->giver.process().after(self->plan.carry,
                                  [=] { self->giver.close_offer(self->plan.lease, offer); });
    };
    plan.adjust(ask);
    receiver->clients().acquire(std::move(ask));
  }

  Duration time_left() const { return std::max<Duration>(deadline - world.now(), 0s); }

  World& world;
  Handover plan;
  Clients& giver;
  const Instant deadline;
};

}  // namespace

void start_handover(World& world, Handover handover) {
  std::make_shared<Move>(world, std::move(handover))->start();
}

}  // namespace tenure::sim
