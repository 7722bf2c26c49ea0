#include "protocol/requests/watches.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kRestPerWatch = 200us;
// So that no number of clients can load the disks.
constexpr Duration kRestPerSearch = 100ms;

// A lease that has just been freed is likely to be taken soon.
constexpr Duration kQuickestListen = 10ms;
constexpr Duration kSlowestListen = 250ms;
// The quickest disk may be one that the winner cannot write to.
constexpr uint64_t kMajorityOneIn = 4;
// With many bells or a large table, this holds the reads to 128 KiB a second.
constexpr Duration kRestPerSector = 4ms;

}  // namespace

void Watches::open(Roster& roster, Areas& areas, Membership& member, Poller& poller) {
  roster_ = &roster;
  areas_ = &areas;
  member_ = &member;
  poller_ = &poller;
  bells_.emplace(disks_, member.id());
  told_.keep_in(member.notebook());
  tasks_.spawn(pass_on_news());
  tasks_.spawn(listen());
  tasks_.spawn(make_up_for_lost_rings());
  for (auto& [lease, subject] : subjects_) subject.note_news();
}

Result<Watches::Id> Watches::add(const std::string& lease, Callback changed, FirstNews first) {
  if (auto named = check_lease_name(lease); !named) return tl::make_unexpected(named.error());
  if (subjects_.size() >= kMaxWatchedLeases && !subjects_.contains(lease)) {
    return failure("this host watches {} leases, or did in the last {} s, which is the limit",
                   kMaxWatchedLeases, kWatchLinger / 1s);
  }
  const Id id = ++watches_made_;
  leases_[id] = lease;
  const auto [subject, is_new] =
      subjects_.try_emplace(lease, scheduler_, Bells::bell_of(LeaseKey::of(lease)));
  Watcher& watcher = subject->second.watchers[id] = {std::move(changed)};
  if (first == FirstNews::kFresh) watcher.awaits = subject->second.ask_for_a_search();
  if (is_new) tasks_.spawn(follow(lease));
  subject->second.note_news();
  added_.notify();
  return id;
}

void Watches::remove(Id id) {
  const auto lease = leases_.extract(id);
  if (!lease) return;
  Subject& subject = subjects_.at(lease.mapped());
  subject.watchers.erase(id);
  subject.last_watched = scheduler_.now();
  subject.note_news();
}

void Watches::announce(const Bid& bid) {
  const auto table_shows_a_watcher = [&] {
    return std::ranges::any_of(roster_->filters().matches(bid.as(EntryState::kWatching)),
                               [this](HostId id) { return roster_->in_use(id); });
  };
  if (bid.sight.watched || table_shows_a_watcher()) ring(bid.lease);
}

void Watches::ring(const std::string& lease) { bells_->ring(Bells::bell_of(LeaseKey::of(lease))); }

void Watches::Subject::note_news() {
  has_news = true;
  changed.notify();
}

uint64_t Watches::Subject::ask_for_a_search() {
  note_news();
  return searches_wanted = searches + 1;
}

// Every watch looks at each piece of news, so with many it is passed on in batches.
Task<> Watches::pass_on_news() {
  for (;;) {
    co_await added_.until([this] { return !subjects_.empty(); });
    co_await roster_->changed().wait();
    co_await scheduler_.sleep(kRestPerWatch * std::ssize(subjects_));
    for (auto& [lease, subject] : subjects_) subject.note_news();
  }
}

// Lives for as long as the lease is watched.
Task<> Watches::follow(std::string lease) {
  Subject& subject = subjects_.at(lease);
  co_await subject.changed.until([&] { return member_ != nullptr || subject.watchers.empty(); });
  if (member_ != nullptr) {
    member_->set_watching(lease, true);
    co_await starts_.next();
    Sightings sightings(*roster_, *areas_, *poller_, told_, lease);
    const auto ends = [&] {
      return subject.watchers.empty() ? subject.last_watched + kWatchLinger : kNever;
    };
    while (scheduler_.now() < ends()) {
      subject.has_news = false;
      if (subject.searches < subject.searches_wanted) {
        if (subject.searches > 0) co_await await_turn_to_search();
        ++subject.searches;
        co_await sightings.search();
      }
      const bool settled = co_await sightings.update(std::exchange(subject.ringers, {}));
      if (sightings.open_to_all() && !subject.open_to_all) {
        opened_at_ = scheduler_.now();
        opened_.notify();
      }
      subject.open_to_all = sightings.open_to_all();
      if (subject.open_to_all && std::exchange(subject.may_have_lost_a_ring, false) &&
          scheduler_.defends("a-ring-while-held-is-made-up-for")) {
        rung_.set(subject.bell);
        opened_.notify();
      }
      // A host that could not be read may be the holder.
      if (settled || sightings.status().holder) tell(subject, sightings);
      co_await subject.changed.until([&] { return subject.has_news; },
                                     settled ? ends() : scheduler_.now() + kRetryUnreadAfter);
    }
    member_->set_watching(lease, false);
  }
  subjects_.erase(lease);
}

// A callback may add or remove watchers, itself included.
void Watches::tell(Subject& subject, const Sightings& sightings) {
  const LeaseStatus& status = sightings.status();
  const bool sure = sightings.is_sure();
  for (auto next = subject.watchers.begin(); next != subject.watchers.end();) {
    const Id id = next->first;
    Watcher& watcher = next->second;
    if (watcher.told ? watcher.told != status : sure && watcher.awaits <= subject.searches) {
      watcher.told = status;
      member_->notebook().commit();
      const Callback changed = watcher.changed;
      changed(status);
    }
    next = subject.watchers.upper_bound(id);
  }
}

// Returns once a claimant would see the new watches. Earlier rings for them need no answer.
Task<bool> Watches::start() {
  co_await member_->mirror().await_majority(member_->mirror().newest());
  if (disks_.layout().has_cache()) co_await member_->announcer().await_hints();
  Bells::Set unheeded = Bells::Set().set();
  for (const auto& [lease, subject] : subjects_) {
    if (subject.searches > 0) unheeded.reset(subject.bell);
  }
  if (unheeded.any()) co_await bells_->listen(unheeded, From::kOne);
  co_return true;
}

Task<> Watches::await_turn_to_search() {
  const Time now = scheduler_.now();
  if (next_search_ < now) next_search_ = std::max(now, next_search_ + kRestPerSearch);
  co_await scheduler_.sleep_until(next_search_);
}

Bells::Set Watches::bells_wanted() const {
  Bells::Set wanted;
  for (const auto& [lease, subject] : subjects_) {
    if (subject.open_to_all) wanted.set(subject.bell);
  }
  return wanted;
}

Task<> Watches::listen() {
  for (uint64_t count = 1;; ++count) {
    co_await opened_.until([this] { return bells_wanted().any(); });
    const Bells::Set wanted = bells_wanted();
    const From from = count % kMajorityOneIn == 0 ? From::kMajority : From::kOne;
    const std::vector<Bells::Ring> rings = co_await bells_->listen(wanted, from);
    for (const Bells::Ring& ring : rings) {
      co_await roster_->read({disks_.layout().record(ring.host)}, From::kMajority);
      for (auto& [lease, subject] : subjects_) {
        if (subject.bell != ring.bell) continue;
        subject.ringers.push_back(ring.host);
        subject.note_news();
      }
      rung_.set(ring.bell);
      opened_.notify();
    }
    const Duration rest =
        std::clamp((scheduler_.now() - opened_at_) / 2, kQuickestListen, kSlowestListen);
    co_await scheduler_.sleep(std::max(rest, kRestPerSector * bells_->span(wanted).count));
  }
}

// If a lease is still free a while after its bell rang, that ring may have hidden its own.
Task<> Watches::make_up_for_lost_rings() {
  for (;;) {
    co_await opened_.until([this] { return rung_.any(); });
    const Bells::Set rung = std::exchange(rung_, {});
    co_await scheduler_.sleep(kSlowestListen);
    for (auto& [lease, subject] : subjects_) {
      if (!rung[subject.bell]) continue;
      subject.may_have_lost_a_ring = !subject.open_to_all;
      if (subject.open_to_all) subject.ask_for_a_search();
    }
    if ((rung & bells_wanted()).none()) continue;
    scheduler_.reached("watches: a ring may have hidden another");
    co_await scheduler_.sleep(2 * kRestPerSector * disks_.layout().table().count);
  }
}

}  // namespace tenure
