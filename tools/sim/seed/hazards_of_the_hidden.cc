// The hazards in which a silent rollback meets a join, a vote or an offer.

#include "protocol/time_to_ripen.h"
#include "sim/seed/hazards.h"

namespace tenure::sim {
namespace {

constexpr Duration kWriteEvery = 500ms;

std::string lease_with_image_on(DiskNumber disk, const Context& context) {
  for (int number = 0;; ++number) {
    std::string name = fmt::format("vm-{}", number);
    if (context.image_disk(name) == disk) return name;
  }
}

}  // namespace

// S15. The holder dies with a write in the queue of an array that has the only copy of its claim.
// The rollback is short and the holder has leave, or it is long and every other host is frozen.
void Hazards::erase_a_dead_holders_grant() {
  world_.context().reach("sim: a dead holder's grant is rolled back unseen");
  const Duration fence = timers().fence;
  const DiskNumber image = holders_disks_.front();
  Ask wanted{.lease = lease_with_image_on(image, world_.context()),
             .wait = 2 * fence,
             .write_every = kWriteEvery};
  if (random_.chance(0.3)) {
    const AcquireResult given = story_.await(story_.ask(rival_, wanted));
    if (given.outcome != AcquireResult::Outcome::kGranted) return;
    world_.boot(rival_)->clients().offer(wanted.lease, [](const auto&) {});
    wanted.presents = given.generation;
  }
  hide(holder_, rivals_disks_, 3 * fence);
  story_.wait(random_.between(fence / 2, fence));
  const std::optional<HostId> holders_id = story_.id_of(holder_);
  if (!holders_id) return;

  const Storage copy = world_.array(shared_).storage();
  const bool is_long = random_.chance(0.5);
  for (const HostNumber host : world_.hosts_up()) {
    if (is_long && host != holder_)
      story_.freeze(host, Part::kDaemon, std::min(2 * time_to_ripen(timers()), fence / 3));
  }
  if (story_.await(story_.ask(holder_, wanted)).outcome != AcquireResult::Outcome::kGranted) return;
  const Duration stall = random_.between(4 * fence, 8 * fence);
  const Instant calm = story_.now() + stall;
  story_.stall(holders_disks_, stall);
  story_.freeze(holder_, Part::kDaemon, fence);
  story_.roll_back_unseen(shared_, copy);
  story_.wait(2 * kWriteEvery);
  story_.kill_host(holder_);

  reshuffle(*holders_id, image);
  const HostNumber asker = wanted.presents == 0 && random_.chance(0.5) ? holder_ : rival_;
  wanted.wait = 8 * fence;
  if (story_.up(asker)) story_.await(story_.ask(asker, wanted));
  story_.wait(calm - std::min(calm, story_.now()) + fence);
}

// Anything that might make a host forget its doubt.
void Hazards::reshuffle(HostId holders_id, DiskNumber stalled) {
  for (uint64_t left = random_.between(0, 3); left > 0 && story_.up(rival_); --left) {
    story_.wait(random_.up_to(3 * timers().fence / 2));
    if (!story_.up(rival_)) return;
    const uint64_t choice = random_.below(4);
    if (choice == 0 && !story_.up(holder_)) {
      world_.start(holder_, {.host_id = random_.chance(0.5) ? holders_id : story_.unused_id()});
    } else if (choice == 1) {
      world_.boot(rival_)->clients().remove_disk(stalled, false, [](const Result<>&) {});
    } else if (choice == 2) {
      story_.kill_daemon(rival_, 100ms);
    } else {
      story_.freeze(rival_, Part::kDaemon, random_.up_to(timers().ride_out() / 3));
    }
  }
}

// S15. Every host has left. The rollback erases all of the first to come back, while the next waits
// to join. That one loses its other disks at any time.
void Hazards::erase_a_host_beside_a_joiner() {
  world_.context().reach("sim: a whole host is rolled back unseen");
  const Duration fence = timers().fence;
  for (const HostNumber host : world_.hosts_up()) world_.boot(host)->stop();
  story_.wait(4 * fence);
  if (!world_.hosts_up().empty()) return;
  hide(holder_, rivals_disks_, 8 * fence);
  world_.start(holder_);
  story_.wait(random_.between(fence / 4, fence));
  const bool lacks_them_at_once = random_.chance(0.3);
  if (lacks_them_at_once) hide(rival_, holders_disks_, 8 * fence);
  world_.start(rival_);

  const Storage copy = world_.array(shared_).storage();
  const Story::Call& first = ask(holder_, lease_, 4 * fence);
  if (random_.chance(0.5)) {
    story_.wait_for_claim(holder_);
    story_.freeze(rival_, Part::kDaemon, random_.up_to(fence / 3));
  }
  story_.await(first);
  hide(holder_, world_.all_disks(), 2 * fence);
  story_.wait(random_.any_scale(1ms, timers().renew));
  story_.roll_back_unseen(shared_, copy);
  story_.wait(random_.up_to(fence / 2));
  if (!lacks_them_at_once) hide(rival_, holders_disks_, 6 * fence);
  if (story_.up(rival_)) story_.await(ask(rival_, lease_, 4 * fence));
}

}  // namespace tenure::sim
