#include "protocol/hosts/recovery.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "protocol/hosts/admission.h"
#include "protocol/hosts/verdicts.h"

namespace tenure {
namespace {

constexpr Duration kSpreadPerId = 1ms;
constexpr Duration kPollMarksEvery = 1s;
constexpr Duration kShortestRest = 100ms;
constexpr Duration kLongestRest = 4s;

}  // namespace

Recovery::Recovery(Disks& disks, Roster& roster)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()) {
  tasks_.spawn(keep_auditing());
  tasks_.spawn(keep_comparing());
  tasks_.spawn(keep_listening());
  for (size_t place = 0; place < disks.size(); ++place) tasks_.spawn(keep_healing(place));
}

DiskSet Recovery::unaudited() const {
  return disks_.usable() & disks_.where([this](size_t d) { return !disks_[d].audited(); });
}

// By then each host has rewritten its sectors on a majority, or has been reset and its writes have
// had time to end. Hosts that can reach the other disks have posted what this one lacks.
Time Recovery::blind_trust_from(size_t place) const {
  return disks_[place].session_began() + disks_.timers().fence_with_drift() + kDrain;
}

// Every host sees a disk return at once, and they need not all read it at once.
Duration Recovery::spread() const { return scheduler_.random_up_to(kSpreadPerId * roster_.size()); }

Task<> Recovery::keep_auditing() {
  for (;;) {
    co_await disks_.changed().until([this] { return unaudited().any(); });
    if (disks_.is_majority(disks_.trusted())) co_await scheduler_.sleep(spread());
    for (Duration rest = kShortestRest;; rest = std::min(2 * rest, kLongestRest)) {
      co_await audit();
      if (unaudited().none()) break;
      co_await await_another_chance(rest);
    }
  }
}

// The roster keeps the newest record that any disk shows, so once every disk has been read, nothing
// that one of them forgot can be missed.
Task<> Recovery::audit() {
  const Reading reading = co_await compare_disks();
  first_audit_ = std::min(first_audit_, scheduler_.now());
  const bool complete = disks_.is_everything(reading.answered());
  const DiskSet read = reading.answered() & disks_.usable();
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (!read[place] || disks_[place].audited()) continue;
    if (complete ? reading.started() < disks_[place].session_began()
                 : reading.started() < blind_trust_from(place)) {
      continue;
    }
    scheduler_.reached(complete ? "recovery: compared every disk"
                                : "recovery: trusted a disk blind");
    roster_.hidden().note_audit(complete);
    disks_[place].pass_audit();
    // A hidden record may come to light later. The first grant would then wait for this check.
    if (!complete) disks_.drain_since(scheduler_.now(), read);
  }
}

Task<> Recovery::await_another_chance(Duration rest) {
  Time deadline = kNever;
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (unaudited()[place]) deadline = std::min(deadline, blind_trust_from(place));
  }
  const auto all_answer = [this] { return disks_.is_everything(disks_.answering()); };
  // If they all seemed to answer and the audit failed anyway, one is slow, so there is no hurry.
  if (!all_answer()) rest = kShortestRest;
  co_await scheduler_.sleep(std::clamp(deadline - scheduler_.now(), kShortestRest, rest));
  co_await disks_.changed().until(all_answer, deadline);
}

// A disk that this host cannot reach may have forgotten, and hosts that reach it may not reach
// ours. They trust it blind after a fence time, by when what only our disks hold must be on the
// board.
Task<> Recovery::keep_comparing() {
  const Duration period = disks_.timers().fence / 8;
  co_await scheduler_.sleep(scheduler_.random_up_to(period));
  for (Marks before;; before = roster_.board().marks()) {
    co_await scheduler_.sleep(period);
    const DiskSet reached = disks_.answering();
    if (disks_.is_everything(reached) || !disks_.is_majority(reached)) continue;
    // It is enough that one of the hosts that reach the same disks has just done it.
    co_await roster_.read({disks_.layout().marks()}, From::kOne);
    if (roster_.board().marks().compared[reached.to_ulong()] != before.compared[reached.to_ulong()])
      continue;
    const DiskSet compared = (co_await compare_disks()).answered();
    Marks marks = roster_.board().marks();
    ++marks.compared[compared.to_ulong()];
    roster_.board().post(marks);
  }
}

Task<Reading> Recovery::compare_disks() {
  Reading reading = co_await roster_.read(disks_.layout().survey(), From::kEvery);
  for (HostId id = 1; id <= roster_.size(); ++id) post_what_a_majority_lacks(reading, id);
  roster_.board().mend();
  judge(disks_, roster_, reading);
  co_return reading;
}

void Recovery::post_what_a_majority_lacks(const Reading& reading, HostId id) {
  const auto on_majority = [&](SectorNo sector, Stamp stamp) {
    return stamp.epoch == 0 || disks_.is_majority(reading.at_least(sector, stamp));
  };
  const Layout& layout = disks_.layout();
  const Epoch epoch = roster_.newest_epoch(id);
  const Record& record = roster_.record(id);
  Notice notice;

  if (!on_majority(layout.door(id, epoch), {epoch, 0})) notice.claimed = epoch;
  if (!on_majority(layout.record(id), record.stamp)) notice.highest = record.highest;
  roster_.board().note_loss(id, notice);
  if (roster_.board().learn(id, notice)) {
    scheduler_.reached("recovery: posted what a majority lacks");
    roster_.board().post(id, notice);
  }
}

Task<> Recovery::drop_false_losses() {
  const Layout& layout = disks_.layout();
  const Reading reading = co_await roster_.read(layout.survey(), From::kEvery);
  for (HostId id = 1; id <= roster_.size(); ++id) {
    const Notice loss = roster_.board().loss(id);
    if (loss == Notice()) continue;
    const SectorNo record = layout.record(id);
    const DiskSet holders = reading.at_least(layout.door(id, loss.claimed), {loss.claimed, 0}) &
                            disks_.where([&](size_t d) {
                              return reading.intact(record)[d] &&
                                     decode_record(reading.copy(d, record)).highest >= loss.highest;
                            });
    if (disks_.is_majority(holders)) roster_.board().drop_loss(id);
  }
}

void Recovery::report_loss(size_t place) {
  scheduler_.reached("recovery: a disk lost writes");
  scheduler_.log(LogLevel::kWarning,
                 "disk {} has lost writes, and will not vote until it has caught up", place);
  disks_[place].restart_session();
  tasks_.spawn(mark_stale(place));
}

// The count must pass the one that was last healed, so it is read first.
Task<> Recovery::mark_stale(size_t place) {
  co_await roster_.read({disks_.layout().marks()}, From::kAll);
  Marks marks = roster_.board().marks();
  if (!marks.stale(place)) marks.lost[place] = marks.healed[place] + 1;
  roster_.board().post(marks);
}

// A host with no majority must still hear of a new disk, which others may need before it has been
// reset. Each of its other readers can be stuck in a read that needs a majority.
Task<> Recovery::keep_listening() {
  for (;;) {
    co_await scheduler_.sleep(kPollMarksEvery);
    if (!disks_.is_majority(disks_.answering()))
      co_await roster_.read({disks_.layout().marks()}, From::kOne);
  }
}

Task<> Recovery::keep_healing(size_t place) {
  const Link& link = disks_[place];
  const Duration patience = 10 * spread();
  for (;;) {
    co_await disks_.changed().until([&] { return link.stale(); });
    co_await scheduler_.sleep(kPollMarksEvery);
    co_await roster_.read({disks_.layout().marks()}, From::kOne);
    roster_.board().mend();
    if (!link.stale() || link.session() == 0 ||
        scheduler_.now() < blind_trust_from(place) + patience)
      continue;
    if (!co_await has_caught_up(place)) continue;
    scheduler_.reached("recovery: a stale disk caught up");
    scheduler_.log(LogLevel::kInfo, "disk {} has caught up", place);
    Marks marks = roster_.board().marks();
    marks.healed[place] = marks.lost[place];
    marks.admitted[place] = link.label().copy;
    roster_.board().post(marks);
  }
}

// Each write that the disk forgot is also on one of any majority of the sound disks.
Task<bool> Recovery::has_caught_up(size_t place) {
  const uint64_t session = disks_[place].session();
  const auto sound = [this] {
    return disks_.where([this](size_t d) { return !disks_[d].stale(); });
  };
  const auto is_enough = [&](DiskSet disks) {
    return disks_.is_majority(disks & sound()) || disks_.is_everything(disks);
  };
  if (!is_enough(disks_.answering())) co_return false;
  if (!is_enough((co_await compare_disks()).answered())) co_return false;
  if (!disks_[place].admitted() && !co_await all_heard_of_replacement(place)) co_return false;
  // A host that cannot join without this disk posts its notices once it has.
  if (!roster_.board().has_joined() && !disks_.is_majority(sound()))
    co_return disks_[place].session() == session;
  co_await scheduler_.sleep(100ms + 4 * disks_[place].delay());
  const Reading board = co_await roster_.read(disks_.layout().board(), From::kAll);
  co_return board.answered()[place] && !roster_.board().lacking(place) &&
      disks_[place].session() == session;
}

// A claim that began before the replacement has by now left a record, or failed.
Task<bool> Recovery::all_heard_of_replacement(size_t place) {
  const std::optional<HostId> behind = unaware_host(roster_);
  if (!behind) co_return true;
  scheduler_.reached("recovery: a host has not heard of a replacement");
  scheduler_.log(LogLevel::kWarning, "disk {} cannot vote until host {} has its new address", place,
                 in_quotes(roster_.record(*behind).host_name));
  co_await scheduler_.sleep(disks_.timers().renew + 10 * spread());
  co_return false;
}

}  // namespace tenure
