// How a disk that is caught losing writes is marked stale for every host, and how that is lifted.

#include "base/backoff.h"
#include "base/in_quotes.h"
#include "protocol/trust/admission.h"
#include "protocol/trust/recovery.h"

namespace tenure {
namespace {

constexpr Duration kPollMarksEvery = 1s;
constexpr Duration kShortestRest = 100ms;
constexpr Duration kLongestRest = 4s;
constexpr int kLooksAtTheBoard = 4;

}  // namespace

void Recovery::report_loss(size_t place) {
  scheduler_.reached("recovery: a disk lost writes");
  scheduler_.log(LogLevel::kWarning,
                 "disk {} has lost writes, and will not vote until it has caught up", place);
  disks_[place].restart_session();
  probation_.set_unmarked(place, true);
  marking_[place].cancel();
  marking_[place].spawn(mark_stale(place));
}

// A disk is stale while the marks count more losses than healings for it. This host may not have
// seen the last healing, and would then post a count that changes nothing. So it reads the marks
// first.
Task<> Recovery::mark_stale(size_t place) {
  co_await roster_.read({disks_.layout().marks()}, From::kAll);
  Marks marks = roster_.board().marks();
  if (!marks.stale(place)) marks.lost[place] = marks.healed[place] + 1;
  roster_.board().post(marks);
  const SectorNo sector = disks_.layout().marks();
  DiskSet marked;
  for (Backoff backoff(scheduler_, kShortestRest, kLongestRest); !disks_.is_majority(marked);) {
    co_await scheduler_.sleep(backoff.next());
    const Reading reading = co_await roster_.read({sector}, {From::kAll, Lane::kHint});
    marked = disks_.where([&](size_t d) {
      return reading.intact(sector)[d] &&
             decode_marks(reading.copy(d, sector)).lost[place] >= marks.lost[place];
    });
  }
  probation_.set_unmarked(place, false);
}

// Any host may lift a disk's stale mark. This one tries until it sees that some host has.
Task<> Recovery::keep_healing(size_t place) {
  const Link& link = disks_[place];
  const Duration patience = 10 * spread();
  for (;;) {
    co_await disks_.changed().until([&] { return link.stale(); });
    Tasks checking;
    checking.spawn(keep_checking_stale_disk(place, patience));
    while (link.stale()) {
      co_await scheduler_.sleep(kPollMarksEvery);
      co_await roster_.read({disks_.layout().marks()}, {From::kOne, Lane::kHint});
      roster_.board().mend();
    }
  }
}

// If a whole fleet checked at once, it would fill the arrays, and each host's posts would keep the
// others from finding the board whole. A host with no ID may need the disk to get one.
Duration Recovery::turn_to_check() const {
  if (own_id_ == 0 || audits_first() || !scheduler_.defends("few-hosts-check-a-stale-disk"))
    return 0us;
  const auto hosts = static_cast<int64_t>(roster_.live_ids().size());
  const Duration for_all = IoQueue::time_at_a_share(survey_of(disks_.layout()).sectors());
  return stagger(scheduler_, hosts, for_all * hosts / roster_.size());
}

Task<> Recovery::keep_checking_stale_disk(size_t place, Duration patience) {
  const Link& link = disks_[place];
  const auto is_due = [&] {
    return link.stale() && link.session() != 0 &&
           scheduler_.now() >= link.session_opened() + disks_.time_to_settle() + patience;
  };
  for (;;) {
    co_await scheduler_.sleep(kPollMarksEvery);
    if (!is_due()) continue;
    const auto needless = [&] { return !is_due(); };
    if (co_await disks_.changed().until(needless, scheduler_.now() + turn_to_check())) continue;
    if (!co_await has_caught_up(place)) continue;
    std::ignore = scheduler_.check(has_lasted_a_fence_time(place),
                                   "a stale disk catches up only after a fence time");
    scheduler_.reached("recovery: a stale disk caught up");
    scheduler_.log(LogLevel::kInfo, "disk {} has caught up", place);
    Marks marks = roster_.board().marks();
    marks.healed[place] = marks.lost[place];
    marks.admitted[place] = link.label().copy;
    roster_.board().post(marks);
  }
}

// A stale disk has caught up once nothing that it forgot is needed from it. Each write that counted
// was on a majority, so a majority of the sound disks shows them all. This waits until those are on
// a majority again, and the disk has the whole board.
Task<bool> Recovery::has_caught_up(size_t place) {
  const uint64_t session = disks_[place].session();
  const auto is_enough = [&, began = scheduler_.now()](DiskSet disks) {
    return disks_.is_majority(disks & sound()) || disks_.has_all_in_use(disks, began);
  };
  if (!is_enough(disks_.answering())) co_return false;
  std::optional<Disks::Hurry> hurry;
  if (audits_first()) hurry.emplace(disks_);
  auto [reading, on_a_minority] = co_await compare_disks(audit_lane());
  if (!is_enough(reading.answered())) co_return false;
  // Until then, a second loss could take the only copy of a running host's record.
  co_await await_on_majority(disks_, roster_, std::move(on_a_minority), kLongAgo, audit_lane());
  // If most disks are stale, their marks are all that tells a new host of the restore. So they stay
  // until this host has waited out the holders that those disks forgot, and has drained for them.
  co_await disks_.changed().until([&] {
    const DiskSet undrained = roster_.hidden().lost_claims().undrained & disks_.answering();
    return disks_.is_majority(sound()) || (probation_.is_served() && undrained.none());
  });
  if (!disks_[place].admitted() && !co_await all_heard_of_replacement(place)) co_return false;
  // A host that cannot join without this disk posts its notices once it has.
  if (!roster_.board().has_joined() && !disks_.is_majority(sound()))
    co_return disks_[place].session() == session;
  // A busy fleet's posts are often under way, and that is no reason to compare the disks again.
  for (int look = 0; look < kLooksAtTheBoard; ++look) {
    co_await scheduler_.sleep(100ms + 4 * disks_[place].delay());
    const Reading board = co_await roster_.read(disks_.layout().board(), From::kEvery);
    if (board.answered()[place] && !roster_.board().lacking(place))
      co_return disks_[place].session() == session;
    roster_.board().mend();
  }
  co_return false;
}

// A host that has not heard of a replacement may still count its writes on the old disk. Records
// say who has heard. This is asked a fence time after the new disk appeared, so each host that was
// joining then has a record by now, or has failed.
Task<bool> Recovery::all_heard_of_replacement(size_t place) {
  const std::optional<HostId> behind = unaware_host(roster_);
  if (!behind) co_return true;
  scheduler_.reached("recovery: a host has not heard of a replacement");
  scheduler_.log(LogLevel::kWarning, "disk {} cannot vote until host {} has its new address", place,
                 in_quotes(roster_.record(*behind).host_name));
  co_await scheduler_.sleep(disks_.timers().refresh() + 10 * spread());
  co_return false;
}

}  // namespace tenure
