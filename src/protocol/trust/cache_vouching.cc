#include "protocol/trust/cache_vouching.h"

#include "base/backoff.h"
#include "protocol/roster/hearing.h"
#include "protocol/trust/page_audit.h"
#include "protocol/trust/rises.h"

namespace tenure {
namespace {

using enum Standing::State;

constexpr int kLatenciesInAPace = 2;
constexpr Duration kLongestRest = 2min;
// These are in paces.
constexpr int kJobLapsesAfter = 4;
constexpr int kTimeToSeeAPeerVouch = 3;
constexpr int kTimeToBelieveIt = 8;
constexpr int kTimeForAnAudit = 12;
constexpr int kQuickLooks = 60;

}  // namespace

CacheVouching::CacheVouching(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {
  disks.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(keep_listening(place)); });
}

// Every host may be waiting for a voucher at once, so each makes a few requests in this time.
Duration CacheVouching::pace() const {
  return disks_.timers().renew +
         std::min(kLatenciesInAPace * disks_.latency(), disks_.timers().refresh());
}

// No ballot uses a slow disk's cache, so it is not worth a voucher. But a disk that was quick
// lately is: it may be slow only because ballots, lacking that voucher, read the whole table.
DiskSet CacheVouching::worthwhile() const {
  const Time lately = scheduler_.now() - disks_.timers().fence;
  return disks_.where([&](size_t d) {
    return !disks_[d].queue().is_slow() || disks_[d].queue().last_prompt() > lately;
  });
}

Task<> CacheVouching::keep_listening(size_t place) {
  const Standing& standing = disks_[place].standing();
  const auto wanted = [&] {
    return standing.state() >= kUnverified && !disks_.cached()[place] && !disks_.step().is_joint();
  };
  for (;;) {
    co_await disks_.changed().until(wanted);
    const auto needless = [&, era = standing.era()] { return standing.era() != era || !wanted(); };
    co_await unless(disks_.changed(), needless, listen(place));
  }
}

Task<> CacheVouching::listen(size_t place) {
  const uint64_t era = disks_[place].standing().era();
  Hearing hearing(disks_, roster_, place);
  std::map<HostId, Rises> slots;
  heard_[place] = kLongAgo;
  for (int looks = 0;; looks += disks_.trusted()[place] ? 1 : 0) {
    while (!worthwhile()[place]) co_await scheduler_.sleep(pace());
    hearing.include(roster_.board().marks().auditor.id);
    CacheVoucher best;
    for (const auto& [id, pulse] : co_await hearing.listen(Lane::kBallot)) {
      slots[id].note(pulse.stamp);
      if (slots[id].count > 0 && disks_.takes(pulse.cache.word)) heard_[place] = scheduler_.now();
      if (slots[id].show_new(pulse.stamp)) best = std::max(best, pulse.cache);
    }
    if (disks_.takes(best.word) && disks_[place].standing().era() == era)
      co_await accept(place, best);
    co_await scheduler_.sleep(looks < kQuickLooks ? pace()
                                                  : std::max(pace(), disks_.timers().refresh()));
  }
}

// The auditor has posted the dead hosts whose pages are lost, for every search to suspect. A late
// write of the board can hide such a post for a while. So the voucher counts them, and this host
// takes it only if it finds as many.
Task<> CacheVouching::accept(size_t place, CacheVoucher voucher) {
  Standing& standing = disks_[place].standing();
  const uint64_t era = standing.era();
  co_await disks_.changed().until([&] { return standing.audited(); });
  if (voucher.laggards != 0 && scheduler_.defends("voucher-counts-laggards")) {
    co_await roster_.read(disks_.layout().board(), From::kAll);
    if (roster_.board().tally_of_laggards() < voucher.laggards) co_return;
  }
  if (standing.era() != era) co_return;
  scheduler_.reached("cache: took a voucher's word");
  standing.vouch_for_cache(voucher);
}

// None, if no audit is wanted or possible. A slow disk must not hold up the first majority.
DiskSet CacheVouching::to_audit() const {
  const DiskSet cached = disks_.cached();
  // A holder that restored disks have forgotten may yet write its pages again.
  if (cached == disks_.trusted() || roster_.is_on_probation()) return {};
  // Hosts on the old side may yet die with their pages on too few disks.
  if (disks_.step().is_joint()) return {};
  DiskSet disks = disks_.trusted() & disks_.taking_writes() & worthwhile();
  const DiskSet quick = disks & ~disks_.slow();
  if (disks_.is_majority(quick) && (quick & ~cached).any()) disks = quick;
  return disks_.is_majority(disks) && (disks & ~cached).any() ? disks : DiskSet();
}

Task<> CacheVouching::keep_auditing(HostId own_id, Mirror& mirror, Cells& cells) {
  const auto needless = [this] { return disks_.cached() == disks_.trusted(); };
  for (;;) {
    co_await disks_.changed().until([&] { return !needless(); });
    co_await unless(disks_.changed(), needless, stand_by(own_id, mirror, cells));
  }
}

Task<> CacheVouching::stand_by(HostId own_id, Mirror& mirror, Cells& cells) {
  Tasks mending;
  if (scheduler_.defends("hosts-mend-pages-for-an-audit"))
    mending.spawn(keep_own_pages_whole(mirror));
  for (;;) {
    // A host that reaches every disk does better.
    const Duration handicap = disks_.is_everything(to_audit()) ? pace() / 8 : pace();
    co_await scheduler_.sleep(handicap + stagger(scheduler_, roster_.size(), pace()));
    if (to_audit().none() || co_await has_another_auditor(own_id)) continue;
    bool ousted = false;
    Signal changed(scheduler_);
    const auto keep = [&]() -> Task<> {
      co_await keep_the_job(own_id);
      ousted = true;
      changed.notify();
    };
    {
      Tasks keeping;
      keeping.spawn(keep());
      co_await unless(changed, [&] { return ousted; }, do_the_job(cells));
    }
    // A host that cannot do the job must not keep the others from it.
    if (!ousted) co_await scheduler_.sleep(2 * kJobLapsesAfter * pace());
  }
}

// An audit that takes long may be waiting for a page that this host does not know to be lost.
Task<> CacheVouching::keep_own_pages_whole(Mirror& mirror) {
  for (Duration rest = kTimeForAnAudit * pace();; rest = std::min(2 * rest, kLongestRest)) {
    co_await scheduler_.sleep(rest + scheduler_.random_up_to(rest));
    mirror.read_back_pages();
  }
}

Task<bool> CacheVouching::has_another_auditor(HostId own_id) {
  const auto is_taken = [&] {
    const auto [date, id] = roster_.board().marks().auditor;
    roster_.clock().observe(date, scheduler_.now());
    return id != 0 && id != own_id &&
           Duration(roster_.clock().at(scheduler_.now()) - date) < kJobLapsesAfter * pace();
  };
  if (!is_taken()) co_await roster_.read({disks_.layout().marks()}, From::kOne);
  co_return is_taken();
}

// Of hosts that begin together, the one that posts last goes on.
Task<> CacheVouching::keep_the_job(HostId own_id) {
  do {
    roster_.board().post(Marks{.auditor = {roster_.clock().next(), own_id}});
    co_await scheduler_.sleep(pace() / 2 + scheduler_.random_up_to(pace() / 2));
  } while (to_audit().any() && !co_await has_another_auditor(own_id));
}

// If only this host's connection is new, its peers still vouch.
Task<> CacheVouching::do_the_job(Cells& cells) {
  if (roster_.live_ids().size() > 1) {
    co_await scheduler_.sleep(pace());
    Time connected = kLongAgo;
    for (const size_t place : places_in(to_audit()))
      connected = std::max(connected, disks_[place].session_opened());
    co_await scheduler_.sleep_until(connected + kTimeToSeeAPeerVouch * pace());
  }
  const Time lately = scheduler_.now() - 2 * pace();
  const DiskSet unheard = disks_.where([&](size_t d) { return heard_[d] < lately; });
  if ((to_audit() & ~disks_.cached() & unheard).none())
    co_await scheduler_.sleep(kTimeToBelieveIt * pace());
  const Time give_up = scheduler_.now() + disks_.time_to_settle();
  for (Backoff backoff(scheduler_, pace() / 8, 8 * pace()); scheduler_.now() < give_up;) {
    if (to_audit().none()) co_return;
    co_await audit(cells);
    co_await scheduler_.sleep(backoff.next());
  }
}

Task<> CacheVouching::audit(Cells& cells) {
  const DiskSet audited = to_audit();
  std::ignore =
      scheduler_.check(disks_.is_majority(audited) && (audited & ~disks_.trusted()).none(),
                       "pages are audited on a majority, and only on trusted disks");
  const auto eras = [&] {
    uint64_t sum = 0;
    for (const size_t place : places_in(audited)) sum += disks_[place].standing().era();
    return sum;
  };
  const auto is_void = [&, before = eras()] {
    return eras() != before ||
           (audited & ~(disks_.trusted() & disks_.answering() & worthwhile())).any();
  };
  const auto word = disks_.blind_since() == kLongAgo ? Voucher::kFull : Voucher::kBlind;
  // Without a majority of caches, every ballot reads the table.
  std::optional<Disks::Hurry> hurry;
  if (!disks_.is_majority(disks_.cached())) hurry.emplace(disks_);
  const auto run = [&]() -> Task<> {
    if (!co_await audit_pages(disks_, roster_, cells, audited) || is_void()) co_return;
    scheduler_.reached("cache: audited the pages");
    for (const size_t place : places_in(audited))
      disks_[place].standing().vouch_for_cache({word, roster_.board().tally_of_laggards()});
  };
  co_await unless(disks_.changed(), is_void, run());
}

}  // namespace tenure
