// How a leader adds two disks, or removes two. Step has the stages, and model/places.pml and
// model/joint_exit.pml the rules.

#include "base/on_exit.h"
#include "protocol/admin/addresses.h"
#include "protocol/admin/repair.h"
#include "protocol/admin/step_leader.h"
#include "protocol/admin/vacancy.h"
#include "protocol/admin/vote_checks.h"
#include "protocol/core/drain_wording.h"

namespace tenure {
namespace {

constexpr Duration kRestBetweenLooks = 500ms;

DiskSet two_free_places(DiskSet taken) {
  DiskSet free;
  for (const size_t place : places_in(~taken)) free[place] = free.count() < 2;
  return free;
}

Step joint_step(Step step) {
  step.standby = DiskSet().set(places_in(step.moving).back());
  return step;
}

// The places with the moving disks, or without.
DiskSet origin_of(const Step& step) {
  return step.leaving ? step.places : step.places & ~step.moving;
}
DiskSet goal_of(const Step& step) { return origin_of(step) ^ step.moving; }

// Whether the disks in those places are the `fresh` ones, in either order.
Task<bool> are_in(Disks& disks, DiskSet places, std::vector<Disk*> fresh) {
  const auto take = [&](const std::string& address) {
    return std::erase_if(fresh, [&](Disk* disk) { return disk->address() == address; }) != 0;
  };
  if (fresh.size() != places.count()) co_return false;
  for (const size_t place : places_in(places)) {
    // This host's address for it has "{name}" filled in, and the book's is as it was given.
    if (!take(disks[place].disk().address()) &&
        !take((co_await read_addresses(disks)).disks[place].address))
      co_return false;
  }
  co_return true;
}

}  // namespace

Task<Chore<>> StepLeader::grow(std::vector<Disk*> fresh, Wanted wanted) {
  return run({.wish = Wish::kMore, .wanted = std::move(wanted), .fresh = std::move(fresh)});
}

Task<Chore<>> StepLeader::shrink(DiskSet places, bool vacated, Wanted wanted) {
  return run(
      {.wish = Wish::kFewer, .wanted = std::move(wanted), .leaving = places, .vacated = vacated});
}

// A dead leader's last step may lie unseen on one disk. Whatever that is, the one before it is safe
// beside it, so a term first ends a round of the newest step that it knows.
// Returns the job's answer, unless the job is still to be done.
Task<std::optional<Chore<>>> StepLeader::take_over_a_change(const Job& job) {
  Step found = newest();
  about_ = found.moving;
  scheduler_.reached("places: took over a change");
  bool was_asked_for = found.leaving ? job.leaving == found.moving : job.wish == Wish::kMore;
  if (was_asked_for && !found.leaving && scheduler_.defends("a-growth-answers-for-its-own"))
    was_asked_for = co_await are_in(disks_, found.moving, job.fresh);
  found.vacated = found.vacated || (was_asked_for && job.vacated);
  const Chore<> done = co_await see_through(found, !found.is_joint());
  if (job.wish == Wish::kNone || was_asked_for) co_return done;
  if (done || done.error().kind == Setback::kRefused) co_return std::nullopt;
  co_return setback(
      Setback::kUnavailable,
      "the number of disks is changing, and that must end first: " + done.error().reason);
}

Task<Chore<>> StepLeader::change_places(Job job) {
  const bool grows = job.wish == Wish::kMore;
  about_ = grows ? two_free_places(disks_.all()) : job.leaving;
  const Step step{
      .places = disks_.all() | about_, .moving = about_, .leaving = !grows, .vacated = job.vacated};
  Chore<> done = grows ? check_growth(disks_, roster_, job.fresh.size())
                       : check_shrinking(disks_, roster_, job.leaving);
  if (done && !grows) done = check_joint(disks_, roster_, joint_step(step));
  if (done && !grows) done = co_await while_wanted(scheduler_, job.wanted, check_no_images(step));
  if (done && grows) done = co_await check_new_disks(job);
  // From this step on no host of release 0.4.1 can join.
  if (done && (!grows || scheduler_.defends("a-growth-begins-with-a-step")))
    done = co_await take_step({});
  if (done && grows) done = co_await format_new_disks(job);
  co_return done ? co_await see_through(step, true) : done;
}

Task<Chore<>> StepLeader::check_new_disks(const Job& job) {
  Chore<> done;
  for (size_t index = 0; done && index < job.fresh.size(); ++index) {
    const size_t place = places_in(about_)[index];
    done = co_await check_fresh(disks_, roster_, place, *job.fresh[index], /*is_free=*/true);
  }
  if (done && is_same_lun(*job.fresh.front(), *job.fresh.back()))
    co_return setback(Setback::kRefused, "those are two addresses of one disk");
  co_return done;
}

Task<Chore<>> StepLeader::format_new_disks(const Job& job) {
  const std::vector<uint32_t> places = places_in(about_);
  is_formatting_ = true;
  const OnExit formatted([this] { is_formatting_ = false; });
  // Whatever disk has had such a place counts as replaced, so it can be given the place again.
  Marks marks = roster_.board().marks();
  for (const size_t place : places) marks.set_gone(place);
  roster_.board().post(marks);
  Chore<> done;
  for (size_t index = 0; done && index < places.size(); ++index) {
    progress_ = fmt::format("formatting disk {}", places[index]);
    disks_.link_up(DiskSet().set(places[index]));
    done = co_await adopt_disk(disks_, roster_, parts_.areas, places[index], *job.fresh[index],
                               true, job.wanted);
  }
  co_return done;
}

// `is_at_origin` says that no round of the joint step can have ended before this term. No host can
// then be on the far side, until this leader says so.
Task<Chore<>> StepLeader::see_through(Step step, bool is_at_origin) {
  Chore<> done;
  if (!step.leaving && !step.is_joint()) {
    done = co_await take_step(step);
    if (done) done = co_await in_time(await_new_disks(step));
  }
  if (done) done = co_await take_step(joint_step(step));
  const Step joint = newest();
  const bool is_joint_everywhere = done.has_value();
  // A change that can still be taken back at no cost is not finished without a disk.
  const Told need = is_at_origin || !scheduler_.defends("a-change-ends-without-a-disk")
                        ? Told::kEveryDisk
                        : Told::kEnough;
  if (done) done = co_await make_ready_for(goal_of(step), joint, need);
  if (done && step.leaving) done = co_await check_no_images(step);
  if (!done && !is_at_origin && is_joint_everywhere && side_of_a_holdout_.none())
    is_at_origin = (co_await make_ready_for(origin_of(step), joint, need)).has_value();
  if (done) {
    scheduler_.reached(step.leaving ? "places: removed two disks" : "places: added two disks");
    parts_.record(
        fmt::format("{} were {}", list_disks(step.moving), step.leaving ? "removed" : "added"));
    co_return co_await settle_on(goal_of(step));
  }
  // A host that renews on one side, and cannot leave it, shows that no host is on the other.
  const DiskSet side = is_at_origin ? origin_of(step) : side_of_a_holdout_;
  if (side.none() || !scheduler_.defends("a-change-is-taken-back"))
    co_return setback(Setback::kUnavailable, done.error().reason);
  scheduler_.reached("places: took a change back");
  const Chore<> settled = co_await settle_on(side);
  if (side == goal_of(step)) co_return settled;
  if (!settled) co_return setback(Setback::kUnavailable, done.error().reason);
  co_return setback(Setback::kRefused, "the disks stay as they were: " + done.error().reason);
}

Task<Chore<>> StepLeader::settle_on(DiskSet places) {
  Chore<> done = co_await take_step({.places = places});
  // Programs that read the disks with no ID go by the headers.
  disks_.ping_all();
  co_return done;
}

// A new disk is stale, as after a repair, until a fence time has passed and it has caught up.
Task<Chore<>> StepLeader::await_new_disks(Step step) {
  for (const size_t place : places_in(step.moving)) parts_.welcome(place);
  for (;; co_await scheduler_.sleep(disks_.timers().renew)) {
    co_await hear_every_host(disks_, roster_, Lane::kHint);
    Chore<> ready = check_joint(disks_, roster_, joint_step(step));
    if (ready || !scheduler_.defends("new-disks-catch-up-before-they-vote")) co_return {};
    progress_ = "waiting for the new disks, as " + ready.error().reason;
  }
}

// Whether a term would get anywhere. One that would not must leave the lease to the operator.
bool StepLeader::can_end(const Step& joint) const {
  const auto holds_out = [&](HostId id) { return !roster_.pulse(id).step.is_joint(); };
  return check_way_to(goal_of(joint), joint, {}) || check_way_to(origin_of(joint), joint, {}) ||
         std::ranges::any_of(roster_.live_ids(), holds_out) ||
         !scheduler_.defends("a-hopeless-term-is-not-begun");
}

// A host that boots with an old list, or reads old copies, may find only a majority of the side
// that is left. It must learn of the joint step even if one of those disks has been restored:
//
//     the joint step is on A, B and D, and its round ends
//     B is restored                        J reads B and C, and joins with three disks
//     the hosts count on C, D and E        J counts on A and B
//
// So two disks of each such majority must have the step: all of three, but only four of five. With
// any one of five down, there is thus a way to the smaller side, or else that disk is not part of
// it. A disk that is declared gone counts for nobody.
// `told` have the step already, and those that work can be given it.
Chore<> StepLeader::check_way_to(DiskSet side, const Step& joint, DiskSet told) const {
  const bool is_larger = side == joint.places;
  const DiskSet other = is_larger ? joint.places & ~joint.moving : joint.places;
  const DiskSet down = joint.places & ~disks_.taking_writes() & ~disks_.gone();
  const size_t to_spare = other.count() == kMaxDisks ? 1 : 0;
  DiskSet needed = other & down & ~told;
  if (needed.count() <= to_spare || !scheduler_.defends("the-other-side-is-told")) needed.reset();
  for (const size_t place : places_in(joint.moving & down)) {
    // One that leaves must drain. One that stays must show any gate that opened while it waited.
    if (!is_larger || roster_.board().ids_open_on(place) < disks_.layout().open_ids())
      needed.set(place);
  }
  if (needed.any()) {
    return setback(Setback::kUnavailable,
                   fmt::format("it needs {}. Bring that back, repair it or run `tenure disk gone`",
                               list_disks(needed)));
  }
  // A disk that leaves may be all that shows some dead holder.
  if (!is_larger && disks_.blind_since() != kLongAgo) {
    return setback(Setback::kUnavailable,
                   "this host could not compare every disk. If one is down, bring it back, repair "
                   "it or run `tenure disk gone`");
  }
  return {};
}

// The disks have the step first. A second round then finds whoever has joined without it.
Task<Chore<>> StepLeader::make_ready_for(DiskSet side, Step joint, Told need) {
  Chore<> done;
  if (scheduler_.defends("every-disk-hears-of-a-change")) {
    done = co_await in_time(tell_disks(side, joint, need));
    if (done) done = co_await in_time(hold_round(joint));
  }
  if (done) done = co_await in_time(carry());
  // It may have lost a disk since, or have had to trust one blind.
  if (done && side != joint.places) done = check_way_to(side, joint, joint.places);
  // No later takeover waits for these arrays, so the writes of hosts that are dead by now must end.
  if (done && side != joint.places && scheduler_.defends("leaving-arrays-are-drained"))
    done = co_await in_time(drain(joint.moving));
  co_return done;
}

// Each gets the whole board too.
Task<Chore<>> StepLeader::tell_disks(DiskSet side, Step joint, Told need) {
  for (DiskSet told;; co_await scheduler_.sleep(kRestBetweenLooks)) {
    if (newest() != joint)
      co_return setback(Setback::kUnavailable, "another host has taken over the vote");
    disks_.ping_all();
    const DiskSet labelled = disks_.where([&](size_t d) {
      const Step& step = disks_[d].label().step;
      // An unseen step of an earlier term's may follow that term's joint step.
      return step == joint || !scheduler_.defends("headers-tell-of-the-places");
    });
    const DiskSet whole = co_await read_disks_with_the_board(joint);
    told |= labelled & whole & disks_.audited(/*fully=*/side != joint.places);
    DiskSet awaited = joint.places & ~told;
    if (need == Told::kEnough) {
      if (Chore<> open = check_way_to(side, joint, told); !open) co_return open;
      awaited &= disks_.taking_writes();
    }
    if (awaited.none()) co_return {};
    roster_.board().mend();
    progress_ = fmt::format("waiting for {} to take the news", list_disks(awaited));
  }
}

Task<Chore<>> StepLeader::drain(DiskSet disks) {
  progress_ = "waiting for the writes of dead hosts to drain";
  co_await disks_.changed().until(
      [&, since = scheduler_.now()] { return disks_.drain_since(since, disks).none(); });
  co_return {};
}

Task<Chore<>> StepLeader::check_no_images(Step step) {
  progress_ = "looking for leases with images on those arrays";
  for (const size_t place : places_in(step.vacated ? DiskSet() : step.moving)) {
    if (!scheduler_.defends("a-leaving-array-has-no-image")) break;
    if (Chore<> empty = co_await in_time(check_no_image(disks_, roster_, parts_.areas, place));
        !empty)
      co_return empty;
  }
  co_return {};
}

}  // namespace tenure
