#include "protocol/core/joiner.h"

#include <algorithm>

#include "protocol/core/bequests.h"
#include "protocol/core/claim.h"
#include "protocol/core/predecessor.h"
#include "protocol/io/disk_status.h"
#include "protocol/io/identify.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"
#include "protocol/time_to_ripen.h"
#include "protocol/trust/probation.h"

namespace tenure {
namespace {

constexpr Duration kBoardPoll = 250ms;
constexpr Duration kWholeBoardPoll = 1s;
constexpr Duration kPatienceForOwnId = 3s;
constexpr Duration kLeadOfLookouts = 3s;
constexpr Duration kTimeToClaim = 3s;
constexpr Duration kWritePoll = 5ms;
constexpr Duration kLabelPoll = 1s;
constexpr Duration kRingPoll = 1s;
// Hosts that boot together, or wait for the same verdicts, start their claims this far apart.
constexpr Duration kSpreadPerId = 250us;
// Hosts that have waited get their chance together. With a disk down, two claims that overlap are
// likely both to lose, and a small cluster has few IDs to waste.
constexpr Duration kSpreadWithADiskDown = 500ms;
constexpr Duration kLongestBackOff = 2s;
constexpr size_t kMostWatched = 64;
// An urgent read gets at least this many sectors in each round trip.
constexpr int64_t kSectorsInARoundTrip = 256;

}  // namespace

Joiner::Joiner(Disks& disks, Roster& roster, Watchdog& watchdog, Recovery& recovery,
               const Crowd& crowd, std::string host_name, std::optional<HostId> wanted_id)
    : disks_(disks),
      roster_(roster),
      watchdog_(watchdog),
      recovery_(recovery),
      crowd_(crowd),
      scheduler_(disks.scheduler()),
      host_name_(std::move(host_name)),
      wanted_id_(wanted_id) {
  const std::vector<HostId> ids = wanted_id ? std::vector{*wanted_id} : roster.ids();
  const size_t first = scheduler_.random() % ((ids.size() - 1) / kMostWatched + 1) * kMostWatched;
  const auto watched = std::span(ids).subspan(first);
  watched_.assign(watched.begin(), watched.begin() + std::min(watched.size(), kMostWatched));
}

Task<Result<std::unique_ptr<Membership>>> Joiner::join() {
  std::optional<Result<std::unique_ptr<Membership>>> outcome;
  Signal ended(scheduler_);
  Tasks trying;
  trying.spawn([](auto task, auto& outcome, Signal& ended) -> Task<> {
    outcome.emplace(co_await task);
    ended.notify();
  }(keep_trying(), outcome, ended));
  trying.spawn(keep_looking_for_a_pioneer());

  while (
      !co_await ended.until([&] { return outcome.has_value(); }, scheduler_.now() + kLabelPoll)) {
    disks_.ping_all();
    const Result<> open =
        !disks_.is_majority(~disks_.closed())
            ? failure("maintenance began before this host had joined: start tenured again")
            : check_revision(disks_);
    if (open) continue;
    scheduler_.reached("join: gave way to maintenance");
    trying.cancel();
    co_await stand_down();
    co_return tl::make_unexpected(open.error());
  }
  co_return std::move(*outcome);
}

Task<Result<std::unique_ptr<Membership>>> Joiner::keep_trying() {
  if (wanted_id_ && (*wanted_id_ < 1 || *wanted_id_ > disks_.layout().host_ids)) {
    co_return failure("there is no host ID {}: the IDs are 1 to {}", *wanted_id_,
                      disks_.layout().host_ids);
  }

  co_await await_first_survey();
  surveyed_ = std::min(recovery_.first_audit(), scheduler_.now());
  if (!wanted_id_ && !crowd_.group().empty()) watched_ = crowd_.group();
  if (!wanted_id_) co_await growth_.survey(watched_);
  for (Duration back_off{};;) {
    co_await wait_for_an_id();
    if (!crowd_.group().empty()) co_await await_first_survey();
    co_await recovery_.await_leave_to_claim();
    co_await recovery_.probation().await_quick_drains();
    Duration spread = kSpreadPerId * roster_.size() + back_off;
    if (has_waited_ && !wanted_id_ && !disks_.is_everything(disks_.answering()))
      spread = std::max(spread, kSpreadWithADiskDown);
    co_await scheduler_.sleep(scheduler_.random_up_to(spread));
    const std::optional<HostId> id = co_await choose(back_off == 0us);
    if (!id || is_held_back()) continue;
    if (needs_a_later_release()) co_return failure("{}", kNeedsLaterRelease);
    co_await follow_wall_clock();
    const Time began = scheduler_.now();
    auto joined = co_await try_for(*id);
    if (!joined || *joined) co_return joined;
    scheduler_.reached("join: lost a claim");
    // Claims that overlap can all lose, which wastes the ID for a fence time.
    back_off = std::min(2 * (back_off + (scheduler_.now() - began)), kLongestBackOff);
    co_await roster_.read(disks_.layout().doors(*id), From::kMajority);
  }
}

// That is the first audit, or in a crowd a read of one group.
Task<> Joiner::await_first_survey() {
  const auto audited = [this] {
    if (disks_.counts_without_audit() && !crowd_.group().empty()) return true;
    return disks_.is_majority(disks_.trusted()) && recovery_.first_audit() != kNever;
  };
  bool were_unshared = false;
  Time look_at = scheduler_.now() + kRingPoll;
  while (!co_await disks_.changed().until(audited, scheduler_.now() + kBoardPoll)) {
    co_await pass_on_losses();
    // A late disk puts off the audit, which would have started the clock on each dead host.
    if (scheduler_.now() >= look_at && disks_.puts_off_audit() && !disks_.counts_without_audit() &&
        scheduler_.defends("a-late-disk-delays-no-verdict")) {
      look_at = kNever;
      Ranges pulses;
      add_rings(pulses, disks_.layout(), watched_, 1);
      co_await roster_.read(pulses, {From::kOne, Lane::kHint});
    }
    // Disks that were restored to different moments are unshared until the old hosts' verdicts.
    const bool unshared = disks_.where([this](size_t d) { return disks_[d].unshared(); }).any();
    if (unshared) co_await judge_due(disks_, roster_, roster_.ids());
    were_unshared = were_unshared || unshared;
  }
  if (were_unshared && scheduler_.defends("joiners-doubt-restored-pulses"))
    co_await learn_whether_any_host_runs();
}

// A rollback that breaks no connection can erase a whole host, if no other runs to catch it:
//
//     H, on disks A and B            A                     R, on disks A and C
//     joins, and is granted                                waits to join, and does not look
//     is cut off                     goes back 4 s
//                                                          joins, and has nobody to wait for
//
// But such a *pioneer* says in the marks that it has joined, and its first claim must then ripen.
// So R sees it, if its looks are closer together than the time to ripen. It looks even while it has
// every disk, as it may lose B later.
//
// A host that joins on a peer's word leaves no such mark. That peer would catch the rollback, or
// fall silent and be waited for, unless it has left.
Task<> Joiner::keep_looking_for_a_pioneer() {
  const Marks& marks = roster_.board().marks();
  first_look_ = looked_ = scheduler_.now();
  for (uint64_t pioneer = marks.pioneer;;) {
    const std::vector<HostId> peers = roster_.live_ids();
    const bool knew_the_mark = roster_.board().marks_read() != kLongAgo &&
                               scheduler_.now() > first_look_ + time_to_ripen(disks_.timers());
    co_await scheduler_.sleep(disks_.timers().renew);
    const Time began = scheduler_.now();
    const bool looks = lacks_a_disk() || scheduler_.defends("a-joiner-with-every-disk-looks");
    if (looks && !disks_.has_only_one() && !any_runs())
      co_await roster_.read({disks_.layout().marks()}, From::kAll);
    note_a_look(began);
    const bool one_has_left =
        std::ranges::any_of(peers, [this](HostId id) { return roster_.record(id).left; }) &&
        scheduler_.defends("a-leaver-may-have-let-a-host-in");
    if (std::exchange(pioneer, marks.pioneer) == pioneer && !one_has_left) continue;
    // The first looks find the last start's mark. It hides no more than a look that was missed.
    if (knew_the_mark) {
      saw_a_pioneer_ = true;
    } else {
      first_saw_the_mark_ = scheduler_.now();
    }
  }
}

void Joiner::note_a_look(Time began) {
  const Time now = scheduler_.now();
  if (std::exchange(looked_, began) < now - time_to_ripen(disks_.timers())) missed_a_look_ = now;
}

bool Joiner::lacks_a_disk() const { return !leaves_two_in_common(disks_, ~disks_.answering()); }

bool Joiner::any_runs() const {
  return std::ranges::any_of(roster_.live_ids(), [this](HostId id) {
    return roster_.silence(id, scheduler_.now()) < roster_.span(id).fence;
  });
}

// Restored disks show the last pulses of hosts that died long ago, and a newcomer takes those for
// fresh. So it waits until some pulse rises, or until they are all a fence time old.
Task<> Joiner::learn_whether_any_host_runs() {
  for (std::optional<Generation> first; any_runs(); co_await scheduler_.sleep(kRingPoll)) {
    Ranges rings;
    co_await roster_.read(add_rings(rings, disks_.layout(), roster_.live_ids()), From::kAll);
    Generation newest = 0;
    for (const HostId id : roster_.ids()) newest = std::max(newest, roster_.pulse(id).clock);
    if (!first) first = newest;
    if (newest > *first) co_return;
  }
}

// If no host runs, the disks may have forgotten the last generations, so this host's generation
// clock leaps to the wall clock. It must not leap beside a running host. That one remembers the
// generations, and its pulses would seem old by the new clock.
Task<> Joiner::follow_wall_clock() {
  // A host that has waited for its ID has watched no other.
  if (!any_runs() && !roster_.live_ids().empty() &&
      scheduler_.defends("joiners-look-before-they-leap")) {
    Ranges ranges;
    co_await roster_.read(add_rings(ranges, disks_.layout(), roster_.live_ids()), From::kMajority);
  }
  if (!any_runs()) tenure::follow_wall_clock(disks_, roster_);
}

bool Joiner::needs_a_later_release() const { return roster_.board().marks().level > kFeatureLevel; }

bool Joiner::claimable(HostId id, bool half_closed) const {
  const bool open =
      half_closed ? !roster_.newest_is_closed(id) : roster_.retired(id, roster_.newest_epoch(id));
  // A restored disk is unshared for a while, and gives no drain check. The holder could not renew
  // there.
  const DiskSet unshared = disks_.where([this](size_t d) { return disks_[d].unshared(); });
  if ((unshared & ~disks_.disowned() & ~roster_.drained(id)).any() &&
      scheduler_.defends("an-id-is-drained-on-unshared-disks"))
    return false;
  // A claim that is lost on a disk that takes no writes wastes the ID for a fence time.
  return open && !roster_.in_use(id) &&
         disks_.is_majority(roster_.vacated(id) & disks_.taking_writes());
}

// A door that is closed on only a minority may be a rival's claim under way, so it comes last.
std::optional<HostId> Joiner::pick_among(const std::vector<HostId>& candidates) const {
  if (roster_.missed_a_replacement()) return std::nullopt;
  for (const bool half_closed : {false, true}) {
    std::vector<HostId> ids;
    std::ranges::copy_if(candidates, std::back_inserter(ids),
                         [&](HostId id) { return claimable(id, half_closed); });
    if (!ids.empty()) return ids[scheduler_.random() % ids.size()];
  }
  return std::nullopt;
}

// After a power loss, hosts that each go back to their own ID lose no claims to one another.
Task<std::optional<HostId>> Joiner::await_own_old_id() {
  std::vector<HostId> own = candidates();
  std::erase_if(own, [this](HostId id) { return roster_.record(id).host_name != host_name_; });
  const Time deadline = scheduler_.now() + kPatienceForOwnId;
  while (!own.empty() && !pick_among(own) && scheduler_.now() < deadline) {
    co_await scheduler_.sleep(kBoardPoll);
    Ranges notices;
    co_await roster_.read(add_notices(notices, disks_.layout(), own), From::kOne);
  }
  co_return pick_among(own);
}

// Rivals may have taken IDs since the survey, which would otherwise be tried one by one.
Task<std::optional<HostId>> Joiner::choose(bool is_first_try) {
  if (is_first_try && has_waited_ && !crowd_.group().empty()) {
    if (const std::optional<HostId> own = co_await await_own_old_id()) co_return own;
  }
  if (is_first_try && crowd_.group().empty()) {
    // Hosts that boot together would all go for the same one, so each does so only once.
    const std::optional<HostId> damaged = pick_damaged();
    co_return damaged ? damaged : pick();
  }
  const Layout& layout = disks_.layout();
  while (const std::optional<HostId> likely = pick()) {
    const uint32_t group = layout.group_of(*likely);
    co_await roster_.read(survey_of_group(layout, group), From::kOne);
    std::vector<HostId> ids = candidates();
    std::erase_if(ids, [&](HostId id) { return layout.group_of(id) != group; });
    if (const std::optional<HostId> id = pick_among(ids)) co_return id;
  }
  co_return std::nullopt;
}

// Only an ID's holder can rewrite its bad sectors. The claim may lose the disk that has them.
std::optional<HostId> Joiner::pick_damaged() const {
  if (roster_.missed_a_replacement() ||
      !disks_.has_all_in_use(disks_.trusted() & disks_.answering()))
    return std::nullopt;
  const std::vector<HostId> ids = candidates();
  const auto damaged = std::ranges::find_if(
      ids, [this](HostId id) { return recovery_.is_damaged(id) && claimable(id, false); });
  return damaged != ids.end() ? std::optional(*damaged) : std::nullopt;
}

std::vector<HostId> Joiner::candidates() const {
  std::vector<HostId> ids = wanted_id_ ? std::vector{*wanted_id_} : roster_.ids();
  std::erase_if(ids, [last = growth_.usable_ids()](HostId id) { return id > last; });
  return ids;
}

// The gate that stands between this host and an ID, if any.
std::optional<uint32_t> Joiner::gate_to_open() const {
  const HostId usable = growth_.usable_ids();
  const auto is_freed = [this](HostId id) { return roster_.retired(id, roster_.newest_epoch(id)); };
  const bool grows = growth_.is_full() && std::ranges::none_of(roster_.ids(), is_freed);
  const HostId needed = wanted_id_.value_or(roster_.size() + (grows ? 1 : 0));
  return needed > usable ? std::optional(disks_.layout().gate_of(needed)) : std::nullopt;
}

Task<> Joiner::open_a_gate() {
  const std::optional<uint32_t> gate = gate_to_open();
  const Time start = scheduler_.now();
  if (!gate || !growth_.can_open() || start < open_again_at_) co_return;
  open_again_at_ = start + disks_.timers().refresh();
  if (!co_await arm(start)) co_return;
  const auto open = [&]() -> Task<bool> {
    const Layout& layout = disks_.layout();
    co_await await_open_cluster();
    scheduler_.reached("join: opened a gate");
    scheduler_.log(LogLevel::kInfo, "opening the host IDs up to {}", layout.last_behind(*gate));
    roster_.board().set_armed(true);
    roster_.board().open_gate(*gate);
    do {
      co_await scheduler_.sleep(kWritePoll + 2 * disks_.latency());
      co_await roster_.read(layout.head(), {From::kEvery, Lane::kUrgent});
    } while (growth_.usable_ids() < layout.last_behind(*gate) && growth_.can_open());
    co_return true;
  };
  co_await with_deadline(scheduler_, start + time_to_live() / 2, open());
  co_await stand_down();
}

// Hosts that have joined post their verdicts and drains. A crowd's own checks would only slow
// those, and the first hosts to end their probation.
Duration Joiner::turn_to_judge() const {
  const auto runs = [this](HostId id) {
    return roster_.in_use(id) &&
           roster_.renewals(id).newest() > scheduler_.now() - roster_.span(id).fence / 2;
  };
  const bool follows = is_held_back() || std::ranges::any_of(crowd_.group(), runs);
  return follows ? kLeadOfLookouts + disks_.timers().drain : 0us;
}

// After a power loss nobody else is watching, so a joiner gives verdicts of its own.
Task<> Joiner::survey() {
  const Layout& layout = disks_.layout();
  surveyed_ = scheduler_.now();
  std::vector<HostId> due = watched_;
  std::erase_if(due, [&, by = surveyed_ - turn_to_judge()](HostId id) {
    return roster_.verdict_due(id) > by;
  });
  co_await judge_due(disks_, roster_, due);
  if (may_claim()) co_return;
  Ranges ranges;
  for (const HostId id : watched_) ranges.add(layout.doors(id));
  add_rings(add_records(ranges.add(layout.board()), layout, watched_), layout, watched_, 1);
  const From from = roster_.missed_a_replacement() ? From::kAll : From::kSettled;
  co_await roster_.read(ranges, {from, Lane::kHint});
  if (!wanted_id_) co_await growth_.survey(watched_);
}

Task<> Joiner::wait_for_an_id() {
  const std::vector<HostId> ids = candidates();
  if (!ids.empty() && std::ranges::all_of(ids, [this](HostId id) { return roster_.in_use(id); })) {
    scheduler_.log(LogLevel::kWarning,
                   "waiting: {} is in use, until a fence time after its host last renewed",
                   wanted_id_ ? fmt::format("host ID {}", *wanted_id_) : "every host ID");
  }
  for (co_await pass_on_losses(); !may_claim(); co_await pass_on_losses()) {
    has_waited_ = has_waited_ || !pick();
    if (is_held_back()) held_back_at_ = scheduler_.now();
    co_await open_a_gate();
    Time next_survey = surveyed_ + disks_.timers().refresh();
    const Duration turn = turn_to_judge();
    for (const HostId id : watched_) {
      const Time due = roster_.verdict_due(id);
      if (due != kNever && due + turn > surveyed_) next_survey = std::min(next_survey, due + turn);
    }
    for (const HostId id : candidates()) {
      if (!roster_.in_use(id) && roster_.board().retired_at(id) <= scheduler_.now() - turn)
        roster_.vacate(id);
    }
    const Time wake = std::min(next_survey, scheduler_.now() + kBoardPoll);
    Signal& news = pick() ? disks_.changed() : roster_.changed();
    if (co_await news.until([this] { return may_claim(); }, wake)) break;
    if (wake == next_survey) {
      co_await survey();
    } else if (!pick()) {
      co_await poll_board();
    }
  }
}

// A crowd polls mostly its own groups' notices.
Task<> Joiner::poll_board() {
  Range notices = disks_.layout().board();
  if (!crowd_.group().empty() && scheduler_.now() < board_read_ + kWholeBoardPoll) {
    notices = disks_.layout().notices(crowd_.group().front(), crowd_.group().back());
  } else {
    board_read_ = scheduler_.now();
  }
  co_await roster_.read(notices, {From::kOne, Lane::kHint});
}

// Hosts that boot after a power loss may trust a disk blind before any of them has joined.
Task<> Joiner::pass_on_losses() {
  const Timers& timers = disks_.timers();
  const Time now = scheduler_.now();
  if (!roster_.board().owes_a_loss() || !disks_.is_majority(disks_.answering())) {
    pass_on_at_ = kNever;
    co_return;
  }
  // Most hosts then find that another has done it.
  if (pass_on_at_ == kNever) pass_on_at_ = now + scheduler_.random_up_to(timers.fence / 8);
  if (now < pass_on_at_) co_return;
  pass_on_at_ = kNever;
  co_await recovery_.drop_false_losses();
  if (roster_.board().owes_a_loss()) co_await post_while_armed();
}

Task<> Joiner::post_while_armed() {
  const Time start = scheduler_.now();
  if (!co_await arm(start)) co_return;
  scheduler_.reached("join: armed to post what a majority lacks");
  roster_.board().set_armed(true);
  const auto posting = [this] {
    const DiskSet writing = disks_.where([this](size_t d) { return disks_[d].is_writing(); });
    return roster_.board().owes_a_loss() || (writing & disks_.answering()).any();
  };
  while (posting() && scheduler_.now() < start + time_to_live() / 2)
    co_await scheduler_.sleep(kWritePoll);
  co_await stand_down();
}

Task<Result<>> Joiner::arm(Time start) {
  arming_ = std::make_shared<Answer<Result<>>>(scheduler_);
  watchdog_.arm(start + disks_.claim_span().fence,
                disks_.cluster().timers.with(disks_.claim_span()),
                [answer = arming_](Result<> r) { answer->set(std::move(r)); });
  Result<> armed = co_await arming_->get();
  arming_.reset();
  armed_ = armed.has_value();
  co_return armed;
}

// An ID's epochs use its two doors by turns. So a late write from a claimant of the epoch before
// last could reopen this one's door. Such claimants have been reset by the time of the last
// verdict, unless an order to reset brought that verdict forward. The ID's record then says so.
Task<bool> Joiner::have_claimants_ended(HostId id, Epoch epoch) {
  if (epoch <= 2) co_return true;
  const Range record{disks_.layout().record(id)};
  const Reading reading = co_await roster_.read(record, {From::kMajority, Lane::kUrgent});
  // A claim takes less than its span, so those of a host that lived for two have all ended.
  const Duration span = disks_.claim_span().fence;
  const Pulse& last = roster_.pulse(id);
  const bool was_old = last.stamp.epoch == epoch - 1 && last.age >= 2 * span;
  if (!reading.proves(record) && !was_old && std::exchange(doubted_[id], epoch) != epoch)
    roster_.note_claimants(id, span);
  co_return disks_.is_majority(roster_.vacated(id));
}

Task<Result<std::unique_ptr<Membership>>> Joiner::try_for(HostId id) {
  const Epoch epoch = roster_.board()[id].retired + 1;
  if (!co_await have_claimants_ended(id, epoch)) co_return nullptr;
  const Time start = scheduler_.now();
  if (const Result<> armed = co_await arm(start); !armed)
    co_return failure("the watchdog cannot be armed: {}", armed.error());

  // A claim that is given up cannot disarm while a write of its is stuck, and its host is then
  // reset. So it waits out a stall for as long as it can, and leaves just enough time to disarm.
  const Time give_up = start + time_to_live() * 3 / 4;
  auto member = co_await with_deadline(scheduler_, give_up, take(id, epoch, start));
  if (member && *member) co_return std::move(*member);
  co_await stand_down();
  co_return nullptr;
}

// Returns null if the ID was not won, or cannot be used.
Task<std::unique_ptr<Membership>> Joiner::take(HostId id, Epoch epoch, Time armed) {
  const Disks::Hurry hurry(disks_);
  const uint8_t replacements = roster_.board().marks().replacements();
  const Time blind_since = disks_.blind_since();
  const Step step = disks_.step();
  const bool has_an_unseen_pioneer = saw_a_pioneer_ && !any_runs();
  const Time first_mark = any_runs() ? kLongAgo : first_saw_the_mark_;
  co_await await_open_cluster();
  // The board may be all that is left of an earlier claim or record, and no audit has read it.
  if (disks_.puts_off_audit() && scheduler_.defends("an-unaudited-heir-heeds-the-board")) {
    const Layout& layout = disks_.layout();
    co_await roster_.read(Ranges(layout.notice_page(id)).add({layout.record(id)}), From::kMajority);
    if (roster_.record(id).highest < roster_.board()[id].highest)
      roster_.hidden().note_bad_record();
  }
  const Stamp nonce{epoch, scheduler_.defends("claim-nonce-is-random") ? scheduler_.random() : 1};
  if (!co_await claim(disks_, roster_, recovery_, id, nonce, armed)) co_return nullptr;

  // A win on a disk that has been replaced counts for nothing.
  co_await hear_of_replacements();
  if (roster_.board().marks().replacements() != replacements || roster_.missed_a_replacement())
    co_return nullptr;
  // This host may have won on a disk that is being voted out. Each side writes before it reads, so
  // either the leader's round waits for this host, or this host sees the step:
  //
  //     The leader posts its step,          and then reads the doors.
  //     This host has closed its door,      and now reads the step.
  co_await hear_of_steps();
  const bool has_its_rules = disks_.step().standby == step.standby &&
                             disks_.step().out == step.out && disks_.step().is_seated_as(step);
  if (!has_its_rules && scheduler_.defends("a-claim-keeps-to-its-step")) {
    scheduler_.reached("join: missed a step");
    co_return nullptr;
  }
  // Whoever raises the level posts it first, and then looks for claims.
  if (needs_a_later_release()) co_return nullptr;

  const std::optional<TakenOffers> taken = co_await read_predecessor(disks_, roster_, id);
  const Bequests bequests = (co_await read_bequests(disks_, roster_, id)).value_or(Bequests());
  co_await fill_spare_id(disks_, roster_, id);
  if (!taken || roster_.in_use(id) || !roster_.inherit_strays(id)) co_return nullptr;
  const bool blind = std::max(blind_since, disks_.blind_since()) != kLongAgo &&
                     scheduler_.defends("a-blind-host-says-so");
  auto member = std::make_unique<Membership>(disks_, roster_, watchdog_, recovery_, id,
                                             Incarnation::draw(epoch, nonce.version, blind),
                                             host_name_, armed);
  for (const auto& [lease, offer] : *taken)
    member->write({.lease = lease, .state = EntryState::kSpent, .taken = offer.generation},
                  offer.sector);
  for (const Entry& bequest : entries_for(bequests)) member->write(bequest);
  if (!co_await member->establish()) co_return nullptr;
  // A disk that this blind host has not read may show the ID as further on, so that another host is
  // claiming a later epoch. That host closes its door and then reads the record. This one has
  // written the record and now reads the doors, so one of the two sees the other.
  if (blind && scheduler_.defends("a-blind-host-looks-back-at-the-doors")) {
    co_await roster_.read(disks_.layout().doors(id), {From::kMajority, Lane::kUrgent});
    if (roster_.newest_epoch(id) > epoch) co_return nullptr;
  }
  note_a_look(looked_);
  if (!disks_.has_only_one() &&
      (lacks_a_disk() || scheduler_.defends("a-joiner-with-every-disk-looks"))) {
    // That host may have renewed until a rollback at any time before this one's first pulse.
    const Time until =
        has_an_unseen_pioneer ? scheduler_.now() : std::max(missed_a_look_, first_mark);
    member->note_missed_hosts({first_look_, until, disks_.all()});
  }
  co_return member;
}

// A new disk counts only once every live host's record tells of it, so any one of those will do.
Task<> Joiner::hear_of_replacements() {
  const Layout& layout = disks_.layout();
  if (layout.has_cache() && !roster_.live_ids().empty()) {
    const std::vector<HostId>& live = roster_.live_ids();
    const std::vector ids =
        ids_in_group(layout, layout.group_of(live[scheduler_.random() % live.size()]));
    Ranges ranges(layout.marks());
    co_await roster_.read(add_records(add_notices(ranges, layout, ids), layout, ids),
                          From::kMajority);
    if (std::ranges::find_first_of(ids, roster_.live_ids()) != ids.end()) co_return;
  }
  // The table, or as much as slow disks leave time for.
  const int64_t round_trips = disks_.claim_span().expiry / 16 / std::max(disks_.latency(), 1us);
  const auto count = static_cast<HostId>(
      std::min<int64_t>(std::max<int64_t>(round_trips, 1) * kSectorsInARoundTrip, roster_.size()));
  const std::vector<HostId>& live = roster_.live_ids();
  const HostId first =
      std::min<HostId>(live.empty() ? 1 : live.front(), roster_.size() - count + 1);
  co_await roster_.read(Ranges(layout.board()).add({layout.record(first), count}), From::kMajority);
}

// A late write can take a step off the marks. But once its round is over, each live record says
// that there is one, and that host's pulses say which.
Task<> Joiner::hear_of_steps() {
  std::vector<HostId> ids = roster_.live_ids();
  std::erase_if(ids, [this](HostId id) { return !roster_.record(id).counts_fewer_disks; });
  if (ids.empty() || !scheduler_.defends("records-tell-of-steps")) co_return;
  const auto last =
      std::ranges::max(ids, {}, [this](HostId id) { return roster_.record(id).highest; });
  Ranges ring;
  co_await roster_.read(add_rings(ring, disks_.layout(), std::array{last}), From::kMajority);
}

// Call it once armed. Maintenance closes the headers, and then watches for a fence time. If they
// are open after this host has armed, then within that time it either writes where maintenance sees
// it, or is reset.
Task<> Joiner::await_open_cluster() {
  const Time armed = scheduler_.now();
  disks_.ping_all();
  co_await disks_.changed().until([&] {
    const DiskSet read = disks_.where([&](size_t d) { return disks_[d].label_read() >= armed; });
    return disks_.is_majority(read & disks_.usable() & ~disks_.closed());
  });
}

Task<> Joiner::stand_down() {
  roster_.board().set_armed(false);
  if (arming_) armed_ = (co_await arming_->get()).has_value();
  arming_.reset();
  // A host with no ID writes the marks unarmed too, so nobody relies on a reset to end that write.
  if (armed_) co_await disarm(disks_, watchdog_, {disks_.layout().marks()});
  armed_ = false;
}

bool Joiner::waits_only_for_probation() const {
  return scheduler_.now() < held_back_at_ + disks_.timers().drain + kTimeToClaim &&
         std::ranges::any_of(candidates(), [this](HostId id) { return !roster_.in_use(id); });
}

std::string Joiner::obstacle() const {
  if (waits_only_for_probation()) {
    return "it has just started, and waits until a running host answers, or for the longest fence "
           "time" +
           describe_wait_for_trust(disks_);
  }
  if (surveyed_ == kLongAgo || pick()) return "it is still joining";
  if (roster_.missed_a_replacement())
    return "a disk has been replaced: check this host's addresses";
  if (gate_to_open() && !growth_.can_open())
    return "more host IDs must be opened, and that needs every disk";
  if (wanted_id_) return fmt::format("host ID {} is in use, or was until lately", *wanted_id_);
  return fmt::format("all {} host IDs are in use, or were until lately", roster_.size());
}

Task<> disarm(Disks& disks, Watchdog& watchdog, Range spared) {
  co_await disks.let_go_of_writes(spared);
  const auto answer = std::make_shared<Answer<bool>>(disks.scheduler());
  watchdog.disarm([answer] { answer->set(true); });
  co_await answer->get();
}

}  // namespace tenure
