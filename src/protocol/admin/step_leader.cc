#include "protocol/admin/step_leader.h"

#include "base/on_exit.h"
#include "protocol/admin/host_names.h"
#include "protocol/admin/vote_checks.h"
#include "protocol/core/steps.h"
#include "protocol/lost/lost_leases.h"
#include "protocol/requests/patience.h"

namespace tenure {
namespace {

constexpr Duration kRestInARound = 250ms;
// The first host in rank looks this often while there may be work, the second half as often, and so
// on. It is also time for the others' pulses to show a disk that has returned.
constexpr Duration kLookEvery = 3s;
constexpr Duration kLongestRest = 1min;
// Beyond the time in which a dead leader, or a host that holds up a round, has had its verdict.
constexpr Duration kPatience = 15s;
constexpr size_t kNamedInProgress = 3;
constexpr size_t kWitnessesOfALack = 4;
// In a fleet of a thousand, the last host hears of a step after about 9 s.
constexpr Duration kLeastTimeToAdopt = 20s;

}  // namespace

StepLeader::StepLeader(Parts parts, std::optional<Duration> vote_out_after)
    : parts_(std::move(parts)), vote_out_after_(vote_out_after) {
  tasks_.spawn(keep_watch());
  if (vote_out_after_) tasks_.spawn(keep_timing_absences());
}

Task<Chore<>> StepLeader::remove(size_t place, bool keep_out, Wanted wanted) {
  return run({place, keep_out ? Wish::kKeptOut : Wish::kOut, std::move(wanted)});
}

Task<Chore<>> StepLeader::remove_for_good(size_t place, bool closes, Wanted wanted) {
  return run(
      {.place = place, .wish = Wish::kKeptOut, .wanted = std::move(wanted), .closes = closes});
}

Task<Chore<>> StepLeader::add(size_t place, Wanted wanted) {
  return run({place, Wish::kIn, std::move(wanted)});
}

void StepLeader::stop() {
  stopped_ = true;
  end_term();
  disks_.changed().notify();
}

// Hosts that could not see each other have joined at different steps. A new term unites them.
// During a round this holds for a moment too, but then the lease is taken.
bool StepLeader::is_forked() const { return newest() != disks_.step() || disks_.disputed().any(); }

// It reads nothing, so it is only a hint.
std::optional<size_t> StepLeader::disk_to_look_at() const {
  const Step step = newest();
  DiskSet disks = step.standby | (step.out & ~step.kept_out & disks_.taking_writes());
  if (is_forked()) disks = step.not_voting() | disks_.step().not_voting();
  disks |= step.moving;
  if (step.not_voting().none() && disks.none()) disks = long_absent_;
  return disks.any() ? std::optional<size_t>(places_in(disks).front()) : std::nullopt;
}

Task<> StepLeader::keep_watch() {
  const auto rank = [this] {
    return std::ranges::count_if(roster_.live_ids(),
                                 [this](HostId id) { return id < parts_.member.id(); });
  };
  for (Duration rest{}; !stopped_;) {
    if (!disk_to_look_at()) rest = {};
    co_await disks_.changed().until([this] { return disk_to_look_at().has_value(); });
    co_await scheduler_.sleep(rest);
    for (int64_t looks = 0; looks <= rank() && disk_to_look_at(); ++looks)
      co_await scheduler_.sleep(kLookEvery);
    if (!disk_to_look_at() || leads() || !scheduler_.defends("hosts-finish-a-vote")) continue;
    if (co_await is_still_lacked()) continue;
    co_await hear_every_host(disks_, roster_, Lane::kHint);
    const std::optional<size_t> place = disk_to_look_at();
    if (!place) continue;
    if (!is_called_for(*place)) {
      if (!newest().out[*place]) rest = kLongestRest;
      continue;
    }
    Job job{*place, Wish::kNone, [] { return true; }};
    const Chore<> done = co_await run(std::move(job));
    if (done || done.error().kind == Setback::kBusy) continue;
    scheduler_.log(LogLevel::kWarning, "the vote on disk {} will be tried again: {}", *place,
                   done.error().reason);
    rest = std::min(2 * rest + kLookEvery, kLongestRest);
  }
}

// One host can lack a disk that is out for days, and its word is enough.
Task<bool> StepLeader::is_still_lacked() {
  if (newest().out.none() || is_forked()) co_return false;
  const size_t place = places_in(newest().out).front();
  std::vector<HostId> ids = roster_.live_ids();
  std::erase_if(ids, [&](HostId id) { return !roster_.pulse(id).lacks[place]; });
  ids.resize(std::min(ids.size(), kWitnessesOfALack));
  co_await hear_hosts(disks_, roster_, ids, Lane::kHint);
  co_return std::ranges::find_first_of(ids, hosts_that_lack(disks_, roster_, place)) != ids.end();
}

Task<> StepLeader::keep_timing_absences() {
  co_await disks_.changed().until([this] { return disks_.all().count() > 1; });
  std::vector<Time> used(kMaxDisks, scheduler_.now());
  for (;; co_await scheduler_.sleep(disks_.timers().renew)) {
    for (const size_t place : places_in(disks_.taking_writes() | ~disks_.all()))
      used[place] = scheduler_.now();
    const DiskSet absent =
        disks_.where([&](size_t d) { return scheduler_.now() >= used[d] + *vote_out_after_; });
    if (std::exchange(long_absent_, absent) != absent) disks_.changed().notify();
  }
}

// Whether a term with no operator would change anything.
bool StepLeader::is_called_for(size_t place) const {
  const Step step = newest();
  if (step.is_joint() && !is_forked()) return can_end(step);
  if (step.standby[place] || step.moving.any() || is_forked()) return true;
  return step.out[place] ? may_return(place) : is_missed_by_all(place);
}

// A step keeps out release 0.4.1, which only an operator may decide.
bool StepLeader::is_missed_by_all(size_t place) const {
  const bool has_the_level =
      std::max(disks_.cluster().level, roster_.board().marks().level) >= kFeatureLevel;
  return long_absent_[place] && has_the_level && hosts_that_use(disks_, roster_, place).empty() &&
         check_removal(disks_, roster_, place);
}

bool StepLeader::may_return(size_t place) const {
  return !(newest().kept_out[place] && scheduler_.defends("a-removed-disk-is-kept-out")) &&
         check_return(disks_, place) && hosts_that_lack(disks_, roster_, place).empty();
}

Task<Chore<>> StepLeader::run(Job job) {
  Chore<> outcome = setback(Setback::kUnavailable,
                            "this host is leaving or has expired. Another finishes what it began");
  const auto work = [&]() -> Task<> {
    Chore<> done = co_await win_a_term(job);
    if (done) {
      done = co_await lead(job);
      end_term();
    }
    outcome = std::move(done);
  };
  if (!stopped_) co_await unless(disks_.changed(), [this] { return stopped_; }, work());
  co_return outcome;
}

Task<Chore<>> StepLeader::win_a_term(Job job) {
  const Duration wait =
      job.wish == Wish::kNone ? 0s : disks_.time_to_settle() + kPatience + time_for_a_takeover();
  const AcquireRequest request{.lease = std::string(kDiskLease),
                               .wait = wait,
                               .image_disks = DiskSet(),
                               .gives_up_at = time_to_give_up(scheduler_.now() + wait, 0s)};
  const AcquireResult turn = co_await await_callback<AcquireResult>(
      scheduler_, [&](auto done) { parts_.leases.acquire(request, done); });
  if (turn.outcome != AcquireResult::Outcome::kGranted) {
    co_return setback(turn.holder ? Setback::kBusy : Setback::kUnavailable,
                      "the vote cannot start: " + turn.reason);
  }
  term_ = turn.generation;
  posts_ = 0;
  place_ = job.place;
  about_ = DiskSet().set(place_);
  co_return {};
}

void StepLeader::end_term() {
  progress_.clear();
  if (std::exchange(term_, 0) != 0)
    std::ignore = parts_.leases.release(std::string(kDiskLease), ImageWrites::kEnded, [] {});
}

Chore<> StepLeader::check(const Job& job) const {
  if (job.wish == Wish::kNone) return {};
  return job.wish == Wish::kIn ? check_return(disks_, job.place)
                               : check_removal(disks_, roster_, job.place);
}

Task<Chore<>> StepLeader::lead(Job job) {
  const size_t place = job.place;
  const auto hear = [this]() -> Task<Chore<>> {
    co_await hear_every_host(disks_, roster_, Lane::kBallot);
    co_return {};
  };
  progress_ = "reading what each host says of the disks";
  if (Chore<> heard = co_await while_wanted(scheduler_, job.wanted, in_time(hear())); !heard)
    co_return heard;
  if (job.wish == Wish::kNone && (disk_to_look_at() != place || !is_called_for(place)))
    co_return {};
  if (newest().moving.any()) {
    if (std::optional<Chore<>> answer = co_await take_over_a_change(job)) co_return *answer;
    about_ = DiskSet().set(place);
    if (Chore<> heard = co_await in_time(hear()); !heard) co_return heard;
  }
  if (job.wish >= Wish::kMore) co_return co_await change_places(job);
  if (!disks_.all()[place] && job.wish != Wish::kNone)
    co_return setback(Setback::kRefused, fmt::format("there is no disk {} any more", place));
  Step step = first_step();
  if (job.wish == Wish::kIn && !step.standby[place]) {
    // A replacement is under way from the first step of its term, until there is another.
    const bool may_be_planned = step.standby.none() && newest().count == 1 &&
                                scheduler_.defends("a-vote-in-ends-a-first-round");
    co_return may_be_planned ? co_await take_step(step) : Chore<>();
  }
  if (Chore<> harmless = check(job); !harmless) co_return harmless;

  // A daemon's first pulse names no disks.
  job.was_in_use = job.wish == Wish::kOut && (disks_.taking_writes()[place] ||
                                              !hosts_that_use(disks_, roster_, place).empty());
  const bool removes = job.wish == Wish::kOut || job.wish == Wish::kKeptOut;
  if (step.standby.none() && scheduler_.defends("a-term-repeats-the-last-step")) {
    if (Chore<> repeated = co_await take_step(step); !repeated) co_return repeated;
    if (!removes && !is_missed_by_all(place)) co_return {};
    if (Chore<> harmless = check_removal(disks_, roster_, place); !harmless) co_return harmless;
  }
  if (step.standby.none()) step.standby.set(place);
  if (job.wish == Wish::kIn) step.kept_out.reset();
  place_ = places_in(step.standby).front();
  about_ = DiskSet().set(place_);
  Chore<> done = co_await take_step(with_goal(step, job));
  // Such a host would be reset if it adopted the step, and holds up every later one if it does not.
  if (!done && met_a_dependant_ && scheduler_.defends("a-step-is-taken-back")) {
    scheduler_.reached("steps: took one back");
    const std::string why = fmt::format("disk {} votes again: {}", place_, done.error().reason);
    std::ignore = co_await take_step({});
    co_return setback(Setback::kRefused, why);
  }
  if (!done) co_return done;
  if (removes && place_ != place)
    co_return setback(Setback::kBusy, fmt::format("disk {} is not voting yet", place_));

  if (job.wish == Wish::kIn || (!removes && may_return(place_))) {
    done = co_await in_time(catch_up(newest()));
    if (done) co_return co_await vote_in();
  }
  const Chore<> out = co_await vote_out(step, job);
  co_return done ? out : done;
}

// A dead leader's last step may lie unseen on one disk, and some hosts may have adopted it. Standby
// is one notch from whatever that says, so a term begins there, unless every disk votes.
Step StepLeader::first_step() const {
  DiskSet off = newest().not_voting();
  for (const HostId id : roster_.live_ids()) {
    if (const DiskSet out = roster_.pulse(id).step.out; out.any()) off = out;
  }
  return {.standby = off, .kept_out = newest().kept_out & off, .leaving = newest().leaving};
}

// An operator who removes a disk that works does not want it straight back.
Step StepLeader::with_goal(Step step, const Job& job) const {
  if (job.wish == Wish::kKeptOut ||
      (job.was_in_use && !hosts_that_use(disks_, roster_, job.place).empty()))
    step.kept_out.set(job.place);
  step.leaving = job.closes.value_or(step.leaving);
  return step;
}

Task<Chore<>> StepLeader::vote_out(Step step, Job job) {
  if (Chore<> carried = co_await in_time(carry()); !carried) co_return carried;
  // By now the pulses show whether the disk had only just died.
  step = with_goal(step, job);
  step.out = std::exchange(step.standby, {});
  step.blind = disks_.blind_since() != kLongAgo && scheduler_.defends("a-step-says-blind");
  scheduler_.reached(step.blind ? "steps: a blind leader voted a disk out"
                                : "steps: voted a disk out");
  parts_.record(fmt::format("disk {} was voted out", place_));
  co_return co_await take_step(step);
}

Task<Chore<>> StepLeader::vote_in() {
  scheduler_.reached("steps: voted a disk back in");
  parts_.record(fmt::format("disk {} was voted back in", place_));
  co_return co_await take_step({});
}

// It posts before it first waits.
Task<Chore<>> StepLeader::take_step(Step step) {
  step.term = term_;
  step.count = ++posts_;
  if (step.places.none()) step.places = newest().places;
  step.leaving = step.closed_to_images().any();
  met_a_dependant_ = false;
  side_of_a_holdout_.reset();
  if (!leads() || !parts_.member.live() || newest().follows(step))
    co_return setback(Setback::kUnavailable, "another host has taken over the vote");
  roster_.board().post(Marks{.level = kFeatureLevel, .step = step});
  co_return co_await in_time(hold_round(step));
}

Task<Chore<>> StepLeader::hold_round(Step step) {
  const char* aim = step.is_joint()      ? "count on both the old disks and the new"
                    : step.moving.any()  ? "write to the new disks"
                    : about_.count() > 1 ? "agree on the disks"
                    : step.out.any()     ? "do without it"
                    : step.standby.any() ? "put it on standby"
                                         : "agree that it votes";
  progress_ = fmt::format("waiting for the hosts to {}", aim);
  const Time overdue = scheduler_.now() + std::max(kLeastTimeToAdopt, disks_.time_to_settle());
  for (;; co_await scheduler_.sleep(kRestInARound)) {
    std::vector<HostId> holdouts = co_await read_holdouts(disks_, roster_, step);
    if (newest() != step)
      co_return setback(Setback::kUnavailable, "another host has taken over the vote");
    if (holdouts.empty() || !scheduler_.defends("a-round-awaits-every-host")) co_return {};
    progress_ = fmt::format("waiting for these hosts to {}: {}", aim,
                            names_of(roster_, holdouts, kNamedInProgress));
    std::erase_if(holdouts, [&](HostId id) {
      return roster_.pulse(id).step == step || !roster_.in_use(id) ||
             roster_.renewals(id).newest() < overdue;
    });
    if (holdouts.empty()) continue;
    met_a_dependant_ = std::ranges::any_of(
        holdouts, [&](HostId id) { return roster_.pulse(id).step.not_voting().none(); });
    const Step& theirs = roster_.pulse(holdouts.front()).step;
    if (step.is_joint() && !theirs.is_joint())
      side_of_a_holdout_ = theirs.side(disks_.cluster().disks);
    co_return setback(Setback::kUnavailable, fmt::format("these hosts renew, but cannot {}: {}",
                                                         aim, names_of(roster_, holdouts)));
  }
}

// What a dead host wrote may be on the disk that leaves and on just one other. Once audits do
// without the first, a loss on the second would leave no trace of that host:
//
//     host H, on disks A and B      the others
//     is granted vm-1, and dies
//                                   A is voted out; B is restored from an older copy
//                                   an audit of B and C finds no holder, so nobody drains for H
//
// So its epoch and generation go on the board of every voting disk, where they make its record
// hidden, and its will is copied. All that counts only if no voting disk can have forgotten
// meanwhile.
Task<Chore<>> StepLeader::carry() {
  co_await hear_every_host(disks_, roster_, Lane::kBallot);
  if (!scheduler_.defends("the-dead-are-carried")) co_return {};
  const auto trust = [this] {
    std::array<uint64_t, kMaxDisks> trusted{};
    for (const size_t place : places_in(disks_.voting() & disks_.trusted()))
      trusted[place] = disks_[place].session();
    return std::pair(trusted, disks_.blind_since());
  };
  for (;; co_await scheduler_.sleep(kRestInARound)) {
    progress_ = "waiting until the other disks are trusted";
    co_await disks_.changed().until([this] { return disks_.is_majority(disks_.trusted()); });
    const auto before = trust();
    progress_ = "copying what dead hosts have left to the other disks";
    if (!co_await parts_.recovery.post_what_a_majority_lacks()) continue;
    co_await parts_.copy_cordons();
    progress_ = "copying the list of lost leases to the other disks";
    wills::LostLeases* lost = parts_.leases.lost();
    if (lost != nullptr && scheduler_.defends("wills-are-carried") && !co_await lost->carry())
      continue;
    if (trust() == before) co_return {};
  }
}

// All that was written without the disk is on a majority with it too. But a gate must be open on
// every disk, and a host that reads only old copies and this disk must learn of the steps.
Task<Chore<>> StepLeader::catch_up(Step step) {
  if (!scheduler_.defends("a-disk-catches-up-before-it-votes")) co_return {};
  progress_ = "waiting for it to catch up";
  for (;; co_await scheduler_.sleep(kRestInARound)) {
    if (Chore<> harmless = check_return(disks_, place_); !harmless) co_return harmless;
    const DiskSet ready = co_await read_disks_with_the_board(step);
    if (ready[place_] && disks_.is_majority(ready)) co_return {};
    roster_.board().mend();
  }
}

Task<DiskSet> StepLeader::read_disks_with_the_board(Step step) {
  const SectorNo marks = disks_.layout().marks();
  const Reading board = co_await roster_.read(disks_.layout().board(), From::kEvery);
  const DiskSet whole = disks_.where([&](size_t d) {
    return board.intact(marks)[d] && decode_marks(board.copy(d, marks)).step == step &&
           !roster_.board().lacking(d);
  });
  co_return whole& disks_.trusted();
}

// A stale disk heals after a fence time, and a second host may fall silent as the first is judged.
Duration StepLeader::longest_wait() const { return 2 * disks_.time_to_settle() + kPatience; }

// A host that takes over a joint step may fail on its way to each side.
Duration StepLeader::time_for_a_takeover() const {
  return newest().is_joint() ? 2 * longest_wait() : 0s;
}

Task<Chore<>> StepLeader::in_time(Task<Chore<>> task) {
  const Time deadline = scheduler_.now() + longest_wait();
  const std::optional<Chore<>> done = co_await with_deadline(scheduler_, deadline, std::move(task));
  if (done) co_return *done;
  co_return setback(Setback::kUnavailable, "it gave up " + progress_);
}

}  // namespace tenure
