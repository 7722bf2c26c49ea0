#include "protocol/requests/leases.h"

#include "base/in_quotes.h"
#include "protocol/lost/lost_leases.h"
#include "protocol/requests/status.h"

namespace tenure {

using State = LeaseState;

Leases::Leases(Disks& disks, Obstacle obstacle, SessionCheck check_sessions)
    : disks_(disks),
      scheduler_(disks.scheduler()),
      obstacle_(std::move(obstacle)),
      check_sessions_(std::move(check_sessions)) {}

Leases::~Leases() = default;

void Leases::open(Roster& roster, Areas& areas, Membership& member) {
  opened_at_ = scheduler_.now();
  strays_.emplace(disks_, member, check_sessions_,
                  std::bind_front(&Leases::on_strays_changed, this));
  handovers_.emplace(
      disks_, roster, areas, member, *strays_,
      [this](const auto& name, Generation taken) { close_offer(name, taken, [] {}); });
  shares_.emplace(disks_, member, std::bind_front(&Leases::on_share_ended, this));
  pacer_.emplace(disks_, roster, areas, member);
  ballots_.emplace(disks_, roster, areas, *handovers_, member, *pacer_);
  contention_.emplace(disks_, roster, areas, *ballots_, *pacer_, member);
  name_agreement_.emplace(disks_, roster, member);
  silences_.emplace(disks_, roster);
  watches_.open(roster, areas, member, contention_->poller());
  newest_terms_.keep_in(member.notebook());
  roster_ = &roster;
  member_ = &member;
  if (disks_.layout().will_sectors > 0) {
    lost_ = std::make_unique<wills::LostLeases>(
        disks_, roster, member,
        std::bind_front(find_taken, std::ref(disks_), std::ref(roster), std::ref(areas)));
  }
  if (!member.resumed()) start_wills();
  const auto wake_all = [this] {
    for (auto& [name, lease] : leases_) lease.changed.notify();
  };
  pacer_->voting().open(wake_all);
  pacer_->right_of_way().open(wake_all);
  wake_all();
}

void Leases::shut(std::string reason) {
  shut_ = std::move(reason);
  for (auto& [id, request] : requests_) request.changed.notify();
}

// A lease that stayed in the will would be listed as lost. So the time that the will takes does not
// count, for as long as this host can ride out a stall.
Task<bool> Leases::await_idle(Time deadline) {
  constexpr Duration kTimeToDisarm = 3s;  // With a sign-off that no disk answers.
  const auto is_behind = [this](const auto& lease) { return lost_->is_behind(lease.first); };
  const Duration patience = deadline - scheduler_.now();
  const auto last = [&, most = scheduler_.now() + disks_.timers().fence] {
    return std::min(most, member_->expiry() - kTimeToDisarm);
  };
  while (lost_ && std::ranges::any_of(leases_, is_behind) && scheduler_.now() < last() &&
         scheduler_.defends("leave-waits-for-the-will")) {
    co_await idle_.wait(scheduler_.now() + 100ms);
    deadline = std::min(scheduler_.now() + patience, last());
  }
  co_return co_await idle_.until([this] { return is_idle(); }, std::min(deadline, last()));
}

bool Leases::is_idle() const {
  return std::ranges::all_of(leases_, [this](const auto& one) { return is_at_rest(one.first); });
}

Leases::Lease& Leases::find_or_add(const std::string& name) {
  const auto [found, is_new] = leases_.try_emplace(name, scheduler_);
  if (is_new) tasks_.spawn(serve(name));
  return found->second;
}

// A crash would reset the host, so only the simulator stops at a transition that is not listed.
void Leases::move(const std::string& name, Lease& lease, State next) {
  if (next == lease.state) return;
  if (!may_become(lease.state, next)) {
    scheduler_.log(LogLevel::kError, "bug: lease {} went from {} to {}", in_quotes(name),
                   name_of(lease.state), name_of(next));
  }
  if (lease.state == State::kHeld || lease.state == State::kShared || lease.is_kept_by_mount())
    lease.holder_ended = scheduler_.now();
  if (next == State::kHeld || next == State::kShared) lease.holder_began = scheduler_.now();
  const bool was_held = lease.is_held();
  tell_wills(name, std::exchange(lease.state, next), next);
  lease.is_reserved = false;
  lease.kept_until.clear();
  if (was_held != lease.is_held()) note(name, lease);
  lease.changed.notify();
}

// Lives for as long as anybody here wants or has the lease. No bid runs while it writes the entry.
Task<> Leases::serve(std::string name) {
  Lease& lease = leases_.at(name);
  co_await scheduler_.yield();
  co_await lease.changed.until([&] { return ballots_ || lease.queue.empty(); });
  while (lease.state != State::kNone || !lease.queue.empty() || !lease.when_written.empty()) {
    if (!lease.when_written.empty()) {
      co_await write_state(name, lease);
    } else if (const RequestId taker = taker_of(lease); taker != 0) {
      co_await serve_taker(name, lease, taker);
    } else if (const std::optional<RequestId> id = next_in_line(name, lease)) {
      co_await pursue(name, lease, *id);
      if (lost_) lost_->note_end_of_bid(name);
      if (lease.when_written.empty()) rest(name, lease);
    } else {
      co_await stand_by(name, lease);
    }
  }
  leases_.erase(name);
  if (is_idle()) idle_.notify();
}

Task<> Leases::write_state(const std::string& name, Lease& lease) {
  if (lost_ && lost_->is_behind(name)) {
    std::optional<Disks::Hurry> hurry;
    if (lease.state == State::kOffered) hurry.emplace(disks_);
    co_await lost_->catch_up(name);
  }
  if (lease.state == State::kClosing) {
    co_await handovers_->close_offer(name);
    move(name, lease, strays_->find(name) != nullptr ? State::kDraining : State::kReleasing);
  }
  if (lease.state == State::kDraining) co_await handovers_->warn_readers(name);
  rest(name, lease);
  const auto waiting = std::exchange(lease.when_written, {});
  if (lease.state == State::kDraining) refuse(lease, own_obstacle(name, lease));
  // A guest is paused until its offer is taken.
  if (lease.state == State::kOffered) member_->mirror().hurry();
  co_await member_->mirror().await_majority(member_->mirror().newest());
  if (lease.state == State::kOffered) member_->vouch();
  if (lease.state == State::kReleasing && lease.when_written.empty())
    move(name, lease, State::kNone);
  for (const auto& done : waiting) done();
}

// Takes any claim out of the entry, and any holding that has ended.
void Leases::rest(const std::string& name, const Lease& lease) {
  if (!lease.is_held() && lease.state != State::kShared) handovers_->rest(name);
}

// Refuses the queue until something changes. No change to the queue matters while the lease is
// held.
Task<> Leases::stand_by(const std::string& name, Lease& lease) {
  const State state = lease.state;
  refuse(lease, own_obstacle(name, lease));
  do {
    co_await lease.changed.wait();
  } while (lease.is_held() && lease.state == state && taker_of(lease) == 0);
  lease.refusal.reset();
}

}  // namespace tenure
