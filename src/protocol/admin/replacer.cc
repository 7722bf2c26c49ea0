#include "protocol/admin/replacer.h"

#include "protocol/admin/addresses.h"
#include "protocol/admin/host_names.h"
#include "protocol/admin/repair.h"
#include "protocol/admin/vacancy.h"
#include "protocol/admin/vote_checks.h"
#include "protocol/requests/patience.h"

namespace tenure {
namespace {

// Held for the whole of a replacement, whose parts each take kDiskLease.
constexpr std::string_view kLease = "tenure: disk replacement";
// The host with the lowest ID looks this often while there may be work, the next half as often.
constexpr Duration kLookEvery = 3s;
constexpr Duration kWaitForAnother = 2s;
constexpr Duration kPatience = 15s;
// The cluster has no disk to spare meanwhile.
constexpr Duration kPatienceWithANewDisk = 5min;
constexpr Duration kLookAtThePlanEvery = 1s;
// After that, guests may have come to the old array since the operator called it vacated.
constexpr Duration kLifeOfAWord = 1h;
constexpr size_t kNamedInProgress = 3;

bool always() { return true; }

tl::unexpected<Setback> after_the_retirement(const Setback& why) {
  return setback(Setback::kUnavailable,
                 why.reason +
                     ". The old disk is retired, and its place has no vote. The hosts will try "
                     "again, or run this with another disk");
}

}  // namespace

Replacer::Replacer(Parts parts) : parts_(std::move(parts)) { tasks_.spawn(keep_watch()); }

Task<Chore<>> Replacer::replace(size_t place, std::string address, bool vacated, Wanted wanted) {
  Plan plan{{0, std::move(address)}, static_cast<uint8_t>(place)};
  plan.vacated = vacated;
  return alone(kWaitForAnother, begin(std::move(plan), std::move(wanted)));
}

// The plan is struck out before this waits for its lease, which tells the holder of that to stop.
Task<Chore<>> Replacer::vote_back_in(size_t place, Wanted wanted) {
  const auto look = [&]() -> Task<std::optional<Plan>> {
    co_await roster_.read({disks_.layout().marks()}, From::kMajority);
    const std::optional<Plan> plan = co_await read_plan();
    if (!plan || plan->place != place || co_await has_retired(*plan)) co_return std::nullopt;
    co_return plan;
  };
  const auto found = co_await with_deadline(scheduler_, scheduler_.now() + kPatience, look());
  if (!found) co_return setback(Setback::kUnavailable, "no majority of the disks answers");
  const std::optional<Plan>& plan = *found;
  if (!plan || !scheduler_.defends("an-operator-ends-a-plan"))
    co_return co_await parts_.votes.add(place, std::move(wanted));
  scheduler_.reached("replace: an operator ended the plan");
  co_await post({});
  co_return co_await alone(2 * (disks_.time_to_settle() + kPatience), call_off(*plan, wanted));
}

Task<Chore<>> Replacer::call_off(Plan plan, Wanted wanted) {
  const size_t place = plan.place;
  co_await roster_.read({disks_.layout().marks()}, From::kMajority);
  if (co_await has_retired(plan)) {
    // Its host may have died since, and the new disk must still get its vote.
    if (is_under_way(plan) && scheduler_.defends("a-plan-that-went-too-far-stands"))
      co_await post(plan);
    co_return setback(Setback::kUnavailable,
                      fmt::format("it is too late: the old disk is retired, and disk {} is now {}",
                                  place, plan.address));
  }
  // A host that was going on with it may have posted it again.
  if (const auto again = co_await read_plan(); again && again->place == place && !co_await post({}))
    co_return setback(Setback::kUnavailable, "the disks did not take the news of it");
  const Chore<> voted = co_await parts_.votes.add(place, std::move(wanted));
  if (voted) co_return {};
  co_await reopen(place);
  co_return setback(
      Setback::kUnavailable,
      "the replacement has ended, but the old disk has no vote: " + voted.error().reason);
}

// For a disk that stays out, though it is not to be replaced after all.
Task<> Replacer::reopen(size_t place) {
  if (marks().step.closed_to_images()[place])
    std::ignore = co_await parts_.votes.remove_for_good(place, /*closes=*/false, always);
}

Task<std::optional<AddressBook::Plan>> Replacer::read_plan() {
  if (marks().step.kept_out.none() && marks().step.count != 1) co_return std::nullopt;
  const Plan plan = (co_await read_addresses(disks_)).plan;
  co_return is_under_way(plan) ? std::optional(plan) : std::nullopt;
}

Task<std::string> Replacer::describe(Plan plan) {
  if (co_await has_retired(plan))
    co_return fmt::format("replaced with {}, which has yet to vote", plan.address);
  co_return fmt::format("to be replaced with {}. To end that, run: tenure disk add {}",
                        plan.address, plan.place);
}

void Replacer::stop() {
  stopped_ = true;
  let_go();
  disks_.changed().notify();
}

// A term's first step moves nothing, and its others keep the old disk out. Once that has ended, by
// a vote or an operator's `disk add`, the plan must not come back to life.
bool Replacer::is_under_way(const Plan& plan) const {
  const Step step = marks().step;
  return !plan.address.empty() &&
         (step.kept_out[plan.place] || (step.term == plan.term && step.count == 1));
}

// A disk that was declared gone has the next number. A repair of the old disk gives a later one
// too, but publishes no address.
Task<bool> Replacer::has_retired(Plan plan) {
  if (marks().copies[plan.place] <= (plan.old_copy | 1)) co_return false;
  co_return (co_await read_addresses(disks_)).disks[plan.place].address == plan.address ||
      !scheduler_.defends("a-repair-is-no-retirement");
}

Task<> Replacer::keep_watch() {
  const auto rank = [this] {
    return std::ranges::count_if(roster_.live_ids(), [&](HostId id) { return id < parts_.own_id; });
  };
  // While this is the newest step, and keeps no disk out, there is nothing to finish.
  Step idle;
  const auto may_be_work = [&] { return marks().step != idle || idle.kept_out.any(); };
  Plan last;
  for (Time missed_since{}; !stopped_;) {
    co_await disks_.changed().until(may_be_work);
    for (int64_t looks = 0; looks <= rank(); ++looks) co_await scheduler_.sleep(kLookEvery);
    if (leads_ || !scheduler_.defends("hosts-finish-a-replacement")) continue;
    const Step step = marks().step;
    const Plan plan = (co_await read_addresses(disks_)).plan;
    if (plan.address.empty()) {
      idle = step;
      continue;
    }
    const DiskPlaces::Opened fresh = co_await parts_.places.open(plan.place, plan.address);
    const bool is_missed = is_under_way(plan) &&
                           !(fresh && co_await RawDisk(scheduler_, **fresh, plan.place).connect());
    if (std::exchange(last, plan) != plan || !is_missed) missed_since = scheduler_.now();
    Chore<> done;
    // A host that cannot reach the new disk leaves the work to one that can, for a while.
    if (fresh && !is_missed) {
      done = co_await alone(0s, finish(**fresh, plan.address));
    } else if (scheduler_.now() > missed_since + kPatienceWithANewDisk &&
               !co_await has_retired(plan) && scheduler_.defends("a-stranded-plan-is-taken-back")) {
      done = co_await alone(0s, abandon(plan));
    }
    if (!done && done.error().kind != Setback::kBusy)
      scheduler_.log(LogLevel::kWarning, "replacing disk {}: {}", plan.place, done.error().reason);
  }
}

Task<Chore<>> Replacer::alone(Duration wait, Task<Chore<>> work) {
  const AcquireRequest request{.lease = std::string(kLease),
                               .wait = wait,
                               .image_disks = DiskSet(),
                               .gives_up_at = time_to_give_up(scheduler_.now() + wait, 0s)};
  const AcquireResult turn = co_await await_callback<AcquireResult>(
      scheduler_, [&](auto done) { parts_.leases.acquire(request, done); });
  if (turn.outcome != AcquireResult::Outcome::kGranted) {
    co_return setback(turn.holder ? Setback::kBusy : Setback::kUnavailable,
                      "the replacement cannot start: " + turn.reason);
  }
  leads_ = true;
  Chore<> outcome = setback(Setback::kUnavailable,
                            "this host is leaving or has expired. Another finishes what it began");
  const auto run = [&]() -> Task<> { outcome = co_await work; };
  if (!stopped_) co_await unless(disks_.changed(), [this] { return stopped_; }, run());
  let_go();
  co_return outcome;
}

void Replacer::let_go() {
  progress_.clear();
  if (std::exchange(leads_, false))
    std::ignore = parts_.leases.release(std::string(kLease), ImageWrites::kEnded, [] {});
}

Task<Chore<>> Replacer::begin(Plan plan, Wanted wanted) {
  place_ = plan.place;
  progress_ = "looking at " + plan.address;
  const AddressBook book = co_await read_addresses(disks_);
  const Plan& last = book.plan;
  const bool goes_on = is_under_way(last);
  if (goes_on && last.place != plan.place) {
    co_return setback(Setback::kBusy, fmt::format("disk {} is still being replaced with {}",
                                                  last.place, last.address));
  }
  const DiskPlaces::Opened fresh = co_await parts_.places.open(plan.place, plan.address);
  if (!fresh) co_return setback(Setback::kRefused, fresh.error());
  plan.old_copy = goes_on ? last.old_copy : marks().copies[plan.place];
  plan.old_voted = goes_on ? last.old_voted : !marks().step.kept_out[plan.place];

  // What would stop it halfway is refused now, while the old disk still votes.
  const auto check = [&]() -> Task<Chore<>> {
    if (co_await has_the_place(**fresh, plan.place, book)) co_return {};
    Chore<> fit = co_await check_fresh(disks_, roster_, plan.place, **fresh);
    if (fit) fit = check_unlisted(**fresh, plan.place);
    if (!fit || plan.vacated) co_return fit;
    co_return (co_await check_vacated(disks_, roster_, parts_.areas, plan.place, /*moves=*/true))
        .map([](Vacancy) {});
  };
  if (Chore<> fit = co_await while_wanted(scheduler_, wanted, check()); !fit) co_return fit;
  co_return co_await carry_out(plan, **fresh, book, wanted);
}

// Another place's disk may have come back blank.
Chore<> Replacer::check_unlisted(const Disk& fresh, size_t place) const {
  for (const size_t other : places_in(disks_.all().reset(place))) {
    if (!parts_.places.is_at(other, fresh.address()) && !is_same_lun(fresh, disks_[other].disk()))
      continue;
    return setback(Setback::kRefused,
                   fmt::format("{0} is where disk {1} is. To use it again, run `tenure disk repair "
                               "{1}`",
                               fresh.address(), other));
  }
  return {};
}

Task<Chore<>> Replacer::finish(Disk& fresh, std::string address) {
  co_await roster_.read({disks_.layout().marks()}, From::kMajority);
  const AddressBook book = co_await read_addresses(disks_);
  Plan plan = book.plan;
  if (plan.address != address) co_return {};
  if (!is_under_way(plan) && scheduler_.defends("a-plan-ends-with-its-vote")) {
    co_await post({});
    co_return {};
  }
  scheduler_.reached("replace: went on with another host's plan");
  place_ = plan.place;
  if (roster_.clock().at(scheduler_.now()) > plan.version + kLifeOfAWord.count() &&
      scheduler_.defends("vacated-is-not-for-ever"))
    plan.vacated = false;
  co_return co_await carry_out(plan, fresh, book, always);
}

Task<Chore<>> Replacer::abandon(Plan plan) {
  co_await roster_.read({disks_.layout().marks()}, From::kMajority);
  if (co_await read_plan() != plan) co_return {};
  scheduler_.reached("replace: gave up another host's plan");
  place_ = plan.place;
  co_return co_await give_up(plan, {Setback::kUnavailable, plan.address + " cannot be reached"});
}

Task<Chore<>> Replacer::carry_out(Plan plan, Disk& fresh, const AddressBook& book, Wanted wanted) {
  if (!co_await has_the_place(fresh, plan.place, book)) {
    Chore<> done = co_await vote_out(plan, std::move(wanted));
    if (done) done = co_await format(plan, fresh);
    if (!done) co_return co_await give_up(plan, done.error());
  }
  co_return co_await vote_in(plan);
}

// This takes longest, so an operator can end it: see vote_back_in.
Task<Chore<>> Replacer::format(Plan plan, Disk& fresh) {
  progress_ = "formatting " + plan.address;
  bool is_planned = true;
  const auto watch = [&]() -> Task<> {
    while ((co_await read_addresses(disks_)).plan.address == plan.address)
      co_await scheduler_.sleep(kLookAtThePlanEvery);
    is_planned = false;
  };
  Tasks watching;
  watching.spawn(watch());
  const Chore<> done =
      co_await parts_.adopt(plan.place, fresh, plan.vacated, [&] { return is_planned; });
  if (done || is_planned) co_return done;
  co_return setback(Setback::kUnavailable, "`tenure disk add` has ended the replacement");
}

// Whether an earlier try has formatted the new disk. A clone of the old one has the same header,
// but no host would ever move to it. A try publishes the address before it writes the header.
Task<bool> Replacer::has_the_place(Disk& fresh, size_t place, const AddressBook& book) {
  RawDisk disk(scheduler_, fresh, place);
  if (!co_await disk.connect()) co_return false;
  const Result<Label> label = co_await disk.read_label();
  const bool is_where_hosts_look =
      book.disks[place].address == fresh.address() || parts_.places.is_at(place, fresh.address());
  co_return label && label->cluster == disks_.cluster() && label->place == place &&
      label->copy >= marks().copies[place] && !label->was_copied_to(disk.wwid()) &&
      (is_where_hosts_look || !scheduler_.defends("a-clone-replaces-nothing"));
}

// The plan is posted once there is a step, since that is what makes other hosts look for it.
Task<Chore<>> Replacer::vote_out(Plan plan, Wanted wanted) {
  const Step before = marks().step;
  bool posted = false;
  std::optional<Chore<>> voted;
  const auto vote = [&]() -> Task<> {
    const bool is_out =
        before.out[plan.place] && before.kept_out[plan.place] && before.leaving == !plan.vacated;
    voted = Chore<>();
    if (!is_out && scheduler_.defends("the-old-disk-is-voted-out-first")) {
      voted.reset();
      voted = co_await parts_.votes.remove_for_good(plan.place, /*closes=*/!plan.vacated, wanted);
    }
    disks_.changed().notify();
  };
  const auto tell = [&]() -> Task<> {
    co_await disks_.changed().until(
        [&] { return voted || (parts_.votes.leads() && marks().step != before); });
    plan.term = marks().step.term;
    posted = (voted && !*voted) || co_await post(plan);
  };
  std::vector<Task<>> both;
  both.push_back(vote());
  both.push_back(tell());
  co_await run_together(scheduler_, std::move(both));
  if (*voted && !posted)
    co_return setback(Setback::kUnavailable, "the disks did not take the news of it");
  co_return *voted;
}

// It says "refused" only if the disks are as they were.
Task<Chore<>> Replacer::give_up(Plan plan, Setback why) {
  const size_t place = plan.place;
  if (co_await has_retired(plan)) co_return after_the_retirement(why);
  const bool is_planned = (co_await read_plan()).has_value();
  if (is_planned && why.kind == Setback::kBusy)
    co_return setback(why.kind, why.reason + ". The hosts will try again");
  if (is_planned) co_await post({});
  if (marks().step.kept_out[place] && plan.old_voted) {
    scheduler_.reached("replace: went back to the old disk");
    if (co_await parts_.votes.add(place, always))
      co_return setback(why.kind, why.reason + ". The old disk votes again");
    why = {Setback::kUnavailable,
           fmt::format("{}. The old disk is out until `tenure disk add {}`", why.reason, place)};
  }
  co_await reopen(place);
  co_return tl::unexpected(why);
}

// A host that lacks the new disk had a majority without the old one, and has it still. So the vote
// goes ahead, which gives all the others their spare disk back.
Task<Chore<>> Replacer::vote_in(Plan plan) {
  const size_t place = plan.place;
  // A new disk is stale for a fence time, so the hosts have that long to find it in any case.
  const Time end = scheduler_.now() + disks_.time_to_settle() + kPatience;
  const auto has_caught_up = [&] {
    const bool is_new = disks_[place].label().copy >= marks().copies[place];
    // A disk that is out is compared only as it is voted in.
    return (is_new && disks_.taking_writes()[place] && !disks_[place].stale()) ||
           scheduler_.now() >= end;
  };
  do {
    co_await hear_every_host(disks_, roster_, Lane::kHint);
    const std::vector<HostId> lacking = hosts_that_lack(disks_, roster_, place);
    progress_ = lacking.empty()
                    ? "waiting for the new disk to catch up"
                    : fmt::format("waiting for these hosts to find {}: {}", plan.address,
                                  names_of(roster_, lacking, kNamedInProgress));
  } while (!co_await disks_.changed().until(has_caught_up, scheduler_.now() + kLookEvery));
  progress_ = "voting it in";
  if (Chore<> voted = co_await parts_.votes.add(place, always); !voted)
    co_return after_the_retirement(voted.error());
  co_await post({});
  co_await hear_every_host(disks_, roster_, Lane::kHint);
  const std::vector<HostId> lacking = hosts_that_lack(disks_, roster_, place);
  if (lacking.empty()) co_return {};
  co_return setback(Setback::kUnavailable,
                    fmt::format("disk {} is now {}, and votes. But these hosts cannot use it, and "
                                "need every other disk until they can: {}",
                                place, plan.address, names_of(roster_, lacking)));
}

Task<bool> Replacer::post(Plan plan) {
  AddressBook book = co_await read_addresses(disks_);
  plan.version = next_version(roster_, book);
  book.plan = std::move(plan);
  co_return co_await write_addresses(disks_, std::move(book), AddressBook::kPlan);
}

}  // namespace tenure
