#include "sim/seed/ambush.h"

#include "sim/world/no_ripening.h"

namespace tenure::sim {
namespace {

// A host aborts a write that takes much longer than this, on a disk that answers its probes.
constexpr Duration kLongestDelay = 1250ms;

}  // namespace

Ambush::Ambush(World& world, Story& story, ContentFaults& contents, std::string lease)
    : world_(world),
      story_(story),
      contents_(contents),
      random_(world.context().random),
      lease_(std::move(lease)) {
  const Setup& setup = world.setup();
  const Hosts hosts = random_.some(3, setup.hosts);
  std::tie(victim_, rival_, witness_) = std::tie(hosts[0], hosts[1], hosts[2]);
  const Disks disks = random_.some(setup.disks, setup.disks);
  const auto middle = disks.begin() + setup.minority();
  victims_disks_.assign(disks.begin(), middle);
  shared_ = *middle;
  rivals_disks_.assign(middle + 1, disks.end());
}

void Ambush::run() {
  const auto plot =
      random_.pick({&Ambush::forget_amid_the_claim, &Ambush::forget_amid_the_claim,
                    &Ambush::forget_before_an_old_answer, &Ambush::forget_after_the_win,
                    &Ambush::forget_after_the_win, &Ambush::forget_after_the_win,
                    &Ambush::forget_after_the_win, &Ambush::forget_unseen});
  const bool for_an_id = plot == &Ambush::forget_before_an_old_answer ||
                         (plot != &Ambush::forget_unseen && random_.chance(0.3));
  if (for_an_id) id_ = story_.unused_id();
  // The plots are timed for a grant that follows its ballot at once.
  std::optional<NoRipening> no_ripening;
  if (random_.chance(0.8)) no_ripening.emplace(world_);
  (this->*plot)();
  world_.run_until(story_.calm_at() + kDrain);
}

// The shared disk acknowledges the victim's claim, and forgets it before the others have it.
void Ambush::forget_amid_the_claim() {
  const Storage before = copy();
  const Duration delay = random_.between(300ms, 900ms);
  go(victim_, [=, this] {
    story_.delay_write(victim_, victims_disks_, delay);
    if (id_ || random_.chance(0.3)) {
      story_.cut({victim_}, rivals_disks_, Cut::kLoseRequests, 2s);
    } else {
      story_.delay_write(victim_, rivals_disks_, random_.between(delay, kLongestDelay));
    }
  });
  story_.wait(random_.between(10ms, 100ms));
  restore(before);
  const auto hide = [this] { story_.cut({rival_}, victims_disks_, Cut::kLoseRequests, 2s); };
  story_.wait(random_.between(100ms, delay));
  if (id_) return go(rival_, hide);
  hide();
  story_.wait(random_.up_to(500ms));
  go(rival_);
}

// The rival's first reads are served before the victim starts, and answered after the loss.
void Ambush::forget_before_an_old_answer() {
  const Storage before = copy();
  const Duration hold = random_.between(1500ms, 2500ms);
  go(rival_, [=, this] {
    story_.cut({rival_}, victims_disks_, Cut::kHoldReplies, hold);
    story_.cut({rival_}, {shared_}, Cut::kHoldReplies, hold / 2);
  });
  story_.wait(100ms);
  story_.cut({rival_}, victims_disks_, Cut::kHoldRequests, hold);
  go(victim_, [this] { story_.cut({victim_}, rivals_disks_, Cut::kLoseRequests, 3s); });
  story_.wait(random_.between(100ms, 500ms));
  restore(before);
}

// The disk loses the victim's win, or just its last renewal.
void Ambush::forget_after_the_win() {
  const auto hide = [this] {
    if (random_.chance(0.75))
      return story_.cut({rival_}, victims_disks_, Cut::kLoseRequests, 3 * fence());
    for (const DiskNumber disk : victims_disks_) contents_.wrong_path({rival_}, disk, 3 * fence());
  };
  const bool hidden_early = random_.chance(0.7);
  if (hidden_early) hide();
  if (random_.chance(0.3)) hide_the_loss_from_witnesses();
  Storage before = copy();
  // The rival must not see the win before it is lost.
  story_.cut({rival_}, {shared_}, Cut::kLoseRequests, 100ms);
  go(victim_, [this] { story_.cut({victim_}, rivals_disks_, Cut::kLoseRequests, 3 * fence()); });
  story_.wait(50ms);
  if (!id_ && random_.chance(0.25)) {
    before = copy();
    story_.wait_for_renewal(victim_);
    go(witness_);
  }
  if (!id_ && random_.chance(0.2)) story_.release(victim_, lease_, 1s);

  const uint32_t loss = random_.below(10);
  if (loss == 0) contents_.empty_disk(shared_);
  if (loss == 1 || loss == 2) contents_.corrupt_sector(shared_);
  if (loss > 2) restore(before);
  hinder_repair();

  story_.wait(random_.any_scale(50ms, 2s));
  if (!hidden_early) hide();
  if (!id_ && random_.chance(0.3)) {
    story_.kill_host(rival_);
    world_.start(rival_);
  }
  go(rival_);
}

// Multipath hides the loss, so it shows only to a host that reads its own sectors back.
void Ambush::forget_unseen() {
  const Duration renew = world_.setup().timers.renew;
  const Storage before = copy();
  story_.wait(2 * renew);
  story_.cut({rival_}, victims_disks_, Cut::kLoseRequests, 2 * fence());
  story_.cut({victim_}, rivals_disks_, Cut::kLoseRequests, 2 * fence());
  go(victim_);
  story_.wait(50ms);

  story_.roll_back_unseen(shared_, before);
  story_.kill_host(victim_);
  story_.wait(renew + 1s);
  go(rival_);
  story_.wait(3 * fence());
  story_.end_doubt(shared_);
}

// The host tries for the prize. A claim to an ID starts only when the host arms its watchdog.
void Ambush::go(HostNumber host, Step as_it_starts) {
  if (!id_) {
    as_it_starts();
    if (story_.up(host))
      story_.ask(host, {.lease = lease_, .wait = 3 * fence(), .write_every = 500ms});
    return;
  }
  story_.kill_host(host);
  const auto started = std::make_shared<bool>(false);
  const auto too_late = std::make_shared<bool>(false);
  story_.when(host, Moment::kArm, [=](DiskNumber) {
    if (!*too_late) as_it_starts();
    *started = true;
  });
  world_.start(host, {.host_id = id_});
  world_.run_until([&] { return *started; }, 3 * fence(), 1ms);
  *too_late = true;
}

// Any other host that sees the break posts what it finds, so they are usually slow to.
void Ambush::restore(const Storage& copy) {
  const bool others_are_slow = random_.chance(0.7);
  contents_.restore(shared_, copy, [&](HostNumber host) -> Duration {
    if (host == rival_) return 1ms;
    return others_are_slow ? random_.between(2s, 3s) : random_.any_scale(1ms, 2s);
  });
}

// Then no host reaches every disk, and those that have the win see no reconnection.
void Ambush::hide_the_loss_from_witnesses() {
  Hosts witnesses = world_.all_hosts();
  std::erase(witnesses, victim_);
  std::erase(witnesses, rival_);
  story_.cut(witnesses, {shared_}, Cut::kLoseRequests, 3 * fence());
}

// The victim would soon rewrite what was lost, and the witnesses would drain for it.
void Ambush::hinder_repair() {
  if (random_.chance(0.3)) {
    story_.slow(victims_disks_, {.latency = 600ms}, random_.between(fence(), 2 * fence()));
    story_.wait(random_.up_to(500ms));
  }
  if (random_.chance(0.5)) return story_.kill_host(victim_);
  story_.cut({victim_}, {shared_}, Cut::kLoseRequests, random_.between(1s, 2 * fence()));
}

}  // namespace tenure::sim
