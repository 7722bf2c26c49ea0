#include "sim/seed/hazards.h"

#include <algorithm>

#include "protocol/time_to_ripen.h"

namespace tenure::sim {
namespace {

constexpr Duration kForGood = 10h;
constexpr Duration kWriteEvery = 500ms;
// Promise S15 covers a holder that has been without its other disks for this long.
constexpr Duration kTimeToMissADisk = 6s;
// What an operator adds to the outage that is ridden out, before a restore undoes that.
constexpr Duration kLongerRideOut = 50s;
constexpr size_t kWritesOfAHolder = 4;

}  // namespace

Hazards::Kind Hazards::draw(Random& random, Setup& setup) {
  using enum Kind;
  const Kind kind =
      random.pick({kRollback, kRollback, kRollback, kRollback, kHiddenRenewals, kHiddenRenewals,
                   kSnapshots, kSnapshots, kSnapshots, kRestore, kRestore, kRestore, kBacklog});
  setup.hosts = random.between(kind == kSnapshots ? 4 : 3, 6);
  setup.disks = kind == kRestore ? random.pick({1, 1, 3, 5}) : random.pick({3, 3, 3, 5});
  if (kind == kRestore && random.chance(0.3)) {
    const Duration ride_out = setup.timers.ride_out() + kLongerRideOut;
    setup.longer_fence = setup.fence_limit = *setup.timers.longest_fence_for(ride_out);
  }
  if (kind == kBacklog) {
    setup.queue = disk::QueuePolicy::kFair;
    setup.queue_bound = random.between(kLeastQueueBound, 3 * kLeastQueueBound);
  }
  return kind;
}

Hazards::Hazards(World& world, Story& story)
    : world_(world), story_(story), random_(world.context().random) {
  const Setup& setup = world.setup();
  const Hosts hosts = random_.some(3, setup.hosts);
  std::tie(holder_, rival_, witness_) = std::tie(hosts[0], hosts[1], hosts[2]);
  const Disks disks = random_.some(setup.disks, setup.disks);
  const auto middle = disks.begin() + setup.minority();
  holders_disks_.assign(disks.begin(), middle);
  shared_ = *middle;
  rivals_disks_.assign(middle + 1, disks.end());
}

void Hazards::run(Kind kind) {
  if (!story_.start_all()) return world_.context().fail("the hosts of a calm cluster did not join");
  story_.wait(2 * timers().fence + random_.up_to(timers().renew));
  if (kind <= Kind::kSnapshots && random_.chance(0.5)) move_disks_far_away();
  if (kind == Kind::kRollback) {
    (this->*random_.pick({&Hazards::roll_back_a_grant, &Hazards::roll_back_the_only_shared_disk,
                          &Hazards::erase_a_dead_holders_grant,
                          &Hazards::erase_a_host_beside_a_joiner}))();
  }
  if (kind == Kind::kHiddenRenewals) hide_renewals();
  if (kind == Kind::kSnapshots) far_.empty() ? show_snapshots() : show_young_snapshots();
  if (kind == Kind::kRestore) restore_every_disk();
  if (kind == Kind::kBacklog) die_with_a_backlog();

  // No fault has touched the witness's paths.
  story_.wait(timers().fence);
  if (world_.halted() || !story_.up(witness_)) return;
  const AcquireResult result = story_.await(
      story_.ask(witness_, {.lease = "leader-0", .wait = 6 * timers().fence, .election = true}));
  if (result.outcome != AcquireResult::Outcome::kGranted && !world_.halted())
    world_.context().fail("host {} cannot get the free lease leader-0: {}", witness_,
                          result.reason);
}

const Story::Call& Hazards::ask(HostNumber host, const std::string& lease, Duration wait) {
  const bool shared = shares_ && host == holder_;
  return story_.ask(host,
                    {.lease = lease, .wait = wait, .write_every = kWriteEvery, .shared = shared});
}

bool Hazards::take(HostNumber host, const std::string& lease) {
  return story_.await(ask(host, lease, timers().fence)).outcome == AcquireResult::Outcome::kGranted;
}

void Hazards::hide(HostNumber host, const Disks& disks, Duration length) {
  story_.cut({host}, disks, Cut::kLoseRequests, length);
}

void Hazards::wait_some_renewals(uint32_t least) {
  story_.wait(least * timers().refresh() + random_.any_scale(1ms, 4 * timers().renew));
}

// Ballots would rather pass over these, which may be the only ones with the truth.
void Hazards::move_disks_far_away() {
  world_.context().reach("sim: a minority is far away");
  far_ = random_.chance(0.5) ? holders_disks_ : rivals_disks_;
  story_.slow(far_, {.latency = random_.between(20ms, 45ms)}, kForGood);
  wait_some_renewals(1);
}

// S16. The rival is shown snapshots of the near disks, and it and the holder ask in either order.
void Hazards::show_young_snapshots() {
  for (const DiskNumber disk : world_.all_disks()) {
    if (std::ranges::count(far_, disk) == 0)
      story_.divert({rival_}, disk, world_.array(disk).storage(), kForGood);
  }
  story_.wait(random_.up_to(10s));
  const bool rival_first = random_.chance(0.5);
  take(rival_first ? rival_ : holder_, lease_);
  const HostNumber second = rival_first ? holder_ : rival_;
  if (story_.up(second)) take(second, lease_);
}

// S15. A disk loses a grant and breaks no connection, and the rival can reach one that has it.
void Hazards::roll_back_a_grant() {
  world_.context().reach("sim: a grant is rolled back unseen");
  if (random_.chance(0.5)) {
    hide(holder_, rivals_disks_, 3 * timers().fence);
    // No pulse then tells of that loss.
    const bool is_frozen =
        !far_.empty() && timers().expiry > 2 * kTimeToMissADisk && random_.chance(0.5);
    if (is_frozen) story_.freeze(holder_, Part::kDaemon, kTimeToMissADisk);
    story_.wait(kTimeToMissADisk + (is_frozen ? 0s : random_.up_to(timers().fence)));
  } else {
    hide(rival_, holders_disks_, 3 * timers().fence);
    story_.wait(kTimeToMissADisk + random_.up_to(timers().fence));
    story_.cut({holder_}, rivals_disks_, Cut::kHoldRequests, random_.between(10ms, 1s));
  }
  const Storage copy = world_.array(shared_).storage();
  if (!take(holder_, lease_)) return;
  story_.wait(random_.any_scale(5ms, timers().renew));
  world_.context().trace("FAULT disk {} is rolled back, and no connection breaks", shared_);
  story_.begin_doubt(shared_);
  world_.array(shared_).storage() = copy;
  story_.await(ask(rival_, lease_, random_.pick<Duration>({0s, 2 * timers().fence})));
}

// S10. The two share one disk, perhaps only since a moment ago. It loses a grant and breaks no
// connection. The holder may then fall silent, and the rival may have been frozen throughout.
void Hazards::roll_back_the_only_shared_disk() {
  world_.context().reach("sim: the only shared disk is rolled back unseen");
  hide(rival_, holders_disks_, 8 * timers().fence);
  if (random_.chance(0.5)) story_.wait(random_.any_scale(1ms, timers().fence));
  hide(holder_, rivals_disks_, 8 * timers().fence);
  story_.wait(random_.any_scale(1ms, timers().fence));
  if (random_.chance(0.3)) return erase_a_return();
  const Storage copy = world_.array(shared_).storage();
  if (random_.chance(0.4))
    story_.freeze(rival_, Part::kDaemon, random_.up_to(timers().ride_out() / 2));
  const bool rival_is_early = random_.chance(0.3);
  const Story::Call& first = ask(holder_, lease_, 2 * timers().fence);
  rival_is_early ? story_.wait(random_.any_scale(1ms, time_to_ripen(timers())))
                 : void(story_.await(first));
  if (!story_.up(holder_) || !story_.up(rival_)) return;
  story_.wait(random_.any_scale(1ms, timers().renew));
  story_.roll_back_unseen(shared_, copy);
  if (random_.chance(0.7)) hide(holder_, {shared_}, random_.any_scale(1s, 2 * timers().fence));
  story_.await(ask(rival_, lease_, random_.pick<Duration>({0s, 2 * timers().fence})));
}

// The holder falls silent, and that disk loses the pulses with which it comes back.
void Hazards::erase_a_return() {
  world_.context().reach("sim: a silent host's return is rolled back unseen");
  story_.await(ask(holder_, lease_, 2 * timers().fence));
  if (!story_.up(holder_) || !story_.up(rival_)) return;
  const Story::Call& second = ask(rival_, lease_, 4 * timers().fence);
  const Duration silence = 10ms + random_.up_to(timers().ride_out());
  story_.cut({holder_}, {shared_}, Cut::kHoldRequests, silence);
  story_.wait(silence - 1ms);
  const Storage copy = world_.array(shared_).storage();
  const Duration back = random_.any_scale(2ms, 2 * time_to_ripen(timers()));
  if (story_.up(rival_) && random_.chance(0.7)) story_.freeze(rival_, Part::kDaemon, back + 1ms);
  story_.wait(back);
  story_.roll_back_unseen(shared_, copy);
  hide(holder_, {shared_}, 2 * timers().fence);
  story_.await(second);
}

// S15. The only disk that the two share shows the holder's writes to nobody else. Other hosts still
// see them on the holder's other disks.
void Hazards::hide_renewals() {
  world_.context().reach("sim: a disk hides a holder's renewals");
  hide(holder_, rivals_disks_, kForGood);
  for (const HostNumber host : world_.all_hosts()) {
    if (host == rival_ || (host != holder_ && host != witness_ && random_.chance(0.5)))
      hide(host, holders_disks_, kForGood);
  }
  story_.wait(kTimeToMissADisk);
  wait_some_renewals(2);
  if (!take(holder_, lease_)) return;
  story_.begin_doubt(shared_);
  story_.divert({holder_}, shared_, world_.array(shared_).storage(), kForGood);
  story_.await(ask(rival_, lease_, 3 * timers().fence));
}

// S16. The rival is shown snapshots of some disks, and may lose the rest once those are two
// renewals old.
void Hazards::show_snapshots() {
  world_.context().reach("sim: a host is shown snapshots");
  const Setup& setup = world_.setup();
  Disks real = random_.some(setup.disks, setup.disks);
  const Disks copied(real.end() - random_.between(1, setup.disks - 1), real.end());
  real.resize(setup.disks - copied.size());

  const bool boots_there = random_.chance(0.3);
  if (boots_there) story_.kill_host(rival_);
  if (!boots_there && !take(rival_, "kept")) return;
  for (const DiskNumber disk : copied)
    story_.divert({rival_}, disk, world_.array(disk).storage(), kForGood);
  wait_some_renewals(2);
  if (boots_there) world_.start(rival_);
  story_.wait(timers().refresh() + 5s);
  if (random_.chance(0.5)) hide(rival_, real, kForGood);

  ask(witness_, "kept", 3 * timers().fence);
  take(holder_, lease_);
  if (story_.up(rival_)) story_.await(ask(rival_, lease_, 3 * timers().fence));
}

// Every disk is taken offline and restored, and the holder is the last to connect again, if ever.
void Hazards::restore_every_disk() {
  world_.context().reach("sim: every disk is restored at once");
  const Disks disks = world_.all_disks();
  const Duration longer_fence = world_.setup().longer_fence;
  const bool rival_starts = longer_fence > 0s || random_.chance(0.4);
  // Nobody but the holder will have heard of the longer timers.
  for (const HostNumber host : world_.all_hosts()) {
    if (host == rival_ ? rival_starts : host != holder_ && longer_fence > 0s)
      story_.kill_host(host);
  }
  std::vector<Storage> copies;
  for (const DiskNumber disk : disks) copies.push_back(world_.array(disk).storage());
  story_.wait(random_.any_scale(1ms, timers().fence));
  if (!take(holder_, lease_)) return;
  if (longer_fence > 0s) {
    world_.boot(holder_)->clients().set_timers(timers().ride_out() + kLongerRideOut, [](auto) {});
    story_.wait(3 * world_.setup().timers.claim_span().fence);
  }

  const Duration offline = random_.any_scale(1ms, 2 * timers().renew + 6s);
  for (const DiskNumber disk : disks) {
    story_.begin_doubt(disk);
    story_.crash_disk(disk, 1ms, offline);
    world_.array(disk).storage() = copies[disk];
  }
  hide(holder_, disks, offline + random_.any_scale(100ms, 2 * timers().fence) + longer_fence);
  story_.wait(offline + random_.any_scale(1ms, 1s));
  if (rival_starts) world_.start(rival_);
  if (story_.up(rival_)) story_.await(ask(rival_, lease_, 3 * timers().fence + longer_fence));
}

// S11. The holder dies with its queues full, in a slow array that serves hosts by turns. They may
// be longer than the cluster allows, and then it must have been granted nothing, or have told its
// peers if they grew after the grants.
void Hazards::die_with_a_backlog() {
  world_.context().reach("sim: a host dies with its queues full");
  const Setup& setup = world_.setup();
  const size_t depth = random_.chance(0.7) ? setup.queue_bound : 2 * setup.queue_bound;
  const auto grow = [&] {
    if (story_.up(holder_))
      world_.boot(holder_)->daemon().connection(shared_).set_queue_depth(depth);
  };
  const bool grows_later = random_.chance(0.5);
  if (!grows_later) grow();
  std::vector<std::string> images;
  for (int number = 0; images.size() < depth / kWritesOfAHolder; ++number) {
    const std::string name = fmt::format("vm-{}", number);
    if (judge::image_disk(name, setup.disks) != shared_) continue;
    ask(holder_, images.emplace_back(name), 0s);
  }
  story_.wait(1s);
  if (grows_later) {
    grow();
    story_.wait(2 * timers().slow_renew());
  }
  // The stall outlasts the verdict, so that the check and the backlog are served side by side.
  story_.slow({shared_}, {.iops = 50, .charges_images = true}, 10min);
  story_.stall({shared_}, timers().fence + timers().renew + 5s, Traffic::kWrites);
  story_.wait((kWritesOfAHolder + 1) * kWriteEvery);
  story_.kill_host(holder_);

  std::vector<const Story::Call*> calls;
  calls.reserve(images.size());
  for (const std::string& image : images)
    calls.push_back(&story_.ask(rival_, {.lease = image, .wait = 10min}));
  for (const Story::Call* call : calls) story_.await(*call);
  if (!std::ranges::all_of(calls, &Story::Call::granted) && !world_.halted())
    world_.context().fail("{} has not failed over, behind a backlog", images.front());
}

}  // namespace tenure::sim
