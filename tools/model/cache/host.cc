#include "model/cache/host.h"

#include "model/cache/page_audit.h"

namespace tenure::model::cache {

using State = Entry::State;

Host::Host(World& world, int id, std::function<void()> tempt_fate)
    : world_(world),
      tempt_fate_(std::move(tempt_fate)),
      self_{world, id, static_cast<int>(world.fates.size())} {
  world.fates.emplace_back();
  tasks_.spawn(keep_losing_paths());
  tasks_.spawn(keep_auditing_pages(self_, trust_));
  tasks_.spawn(live());
}

// It joins with no audit: it reads only its own ID's record.
Task<> Host::live() {
  self_.verdicts_heard = world_.verdicts;
  const Record last = co_await trust_.prove(self_.id);
  if (last.stamp != Stamp()) world_.reach("an ID was used again");
  ledger_.inherit(last);
  if (!ledger_.has_pages()) paging_.spawn(take_up_pages());
  if (last.stamp != Stamp()) tempt_fate_();
  for (;;) {
    co_await world_.time.sleep(rest());
    if (world_.calm || world_.time.chance(world_.weather.hearing))
      self_.verdicts_heard = world_.verdicts;
    co_await tidy();
    if (world_.strikes(world_.weather.unpaging)) {
      paging_.cancel();
      ledger_.drop_pages();
      paging_.spawn(take_up_pages());
    }
    co_await hold(co_await ballots_.attempt(choose()));
  }
}

Duration Host::rest() {
  const Duration usual = world_.weather.rest;
  if (world_.calm) return world_.time.about(60ms);
  if (world_.weather.in_step) return usual - world_.time.now().time_since_epoch() % usual;
  return world_.time.about(usual);
}

Task<> Host::keep_losing_paths() {
  for (;;) {
    self_.cut_off.reset();
    for (int paths = world_.weather.paths_cut; paths > 0; --paths) {
      if (world_.strikes(world_.weather.cut))
        self_.cut_off.set(world_.time.below(world_.weather.disks));
    }
    co_await world_.time.sleep(world_.time.about(world_.weather.path_lasts));
  }
}

Task<> Host::take_up_pages() {
  co_await world_.time.sleep(world_.time.about(world_.time.one_of({1ms, 20ms, 200ms})));
  ledger_.write_pages();
  if (world_.keeps(Rule::kSweepBeforePaged)) {
    co_await on_a_majority(self_, [this](Link link) -> Task<bool> {
      co_return co_await ledger_.await_on(link) && co_await call_for_a_sweep(link);
    });
  }
  ledger_.say_paged();
  world_.reach("a host took up pages");
  const auto unlist = [this](Link link) -> Task<bool> {
    co_return co_await ledger_.await_on(link) && co_await refresh_table(link);
  };
  co_await gather(self_, unlist, [](DiskSet) { return false; });
}

std::vector<Grant> Host::choose() {
  if (world_.calm) return {{.name = has_had_its_turn_ ? 1 + world_.time.below(kNames - 1) : 0}};
  const Weather& weather = world_.weather;
  std::vector<Grant> wanted;
  const int surely = world_.time.below(weather.names);
  for (int name = 0; name < weather.names; ++name) {
    if (name != surely && !world_.time.chance(0.2)) continue;
    if (world_.offers[name].generation != 0 && world_.time.chance(0.6)) {
      wanted.push_back({.name = name, .presents = world_.offers[name].generation});
    } else {
      wanted.push_back({.name = name, .shared = world_.time.chance(weather.sharing)});
    }
  }
  return wanted;
}

Task<> Host::hold(std::vector<Grant> grants) {
  for (const Grant& grant : grants) {
    world_.reach(grant.shared ? "a share was granted" : "a lease was granted");
    has_had_its_turn_ |= world_.calm && grant.name == 0;
    tempt_fate_();
    if (!world_.calm) co_await world_.time.sleep(world_.time.about(world_.weather.holding));
    world_.judge.release(self_.id, grant.name);
    if (!grant.shared && world_.strikes(world_.weather.offering)) co_await offer(grant);
    set_state(grant.name, State::kNone);
  }
}

// Others act on one disk's word that the slot is gone. By then no majority may show the offer.
Task<> Host::offer(Grant grant) {
  set_state(grant.name, State::kOffered);
  co_await ledger_.save();
  Offer& last = world_.offers[grant.name];
  if (grant.generation > last.generation) last = {grant.generation, self_.incarnation, true};
  tempt_fate_();
  co_await world_.time.sleep(world_.time.about(world_.time.one_of({20ms, 300ms, 2000ms})));
  if (last.generation == grant.generation) last.open = false;
  set_state(grant.name, State::kClosing);
  co_await ledger_.save();
}

Task<> Host::tidy() {
  for (int name = 0; name < kNames; ++name) {
    Entry entry = ledger_.record().entries[name];
    if (entry.bequest != kLongAgo && entry.bequest <= world_.time.now()) {
      entry.bequest = kLongAgo;
      ledger_.put(name, entry);
    }
    if (entry.taken != 0) co_await ballots_.settle_debt(name);
  }
}

void Host::set_state(int name, State state) {
  Entry entry = ledger_.record().entries[name];
  entry.state = state;
  ledger_.put(name, entry);
}

}  // namespace tenure::model::cache
