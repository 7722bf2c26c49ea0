#pragma once

#include "protocol/core/membership.h"
#include "protocol/lost/estate_news.h"
#include "protocol/lost/migrations.h"
#include "protocol/lost/sweeper.h"
#include "protocol/lost/will.h"
#include "protocol/lost_calls.h"

namespace tenure::wills {

// Keeps the list of lost leases true as this host's grants begin and end:
//
// - A request can fail with its last write on one disk. So just before an exclusive grant of a lost
//   lease comes a trial, which can be given back, and the receipt follows once the client has had
//   time to disown the grant. If an item has no room for a trial, its taker's entry stands for one.
// - A share writes neither, and nor does a tentative grant that is released unconfirmed.
// - A rescue sets room aside in this host's will, and writes only a trial, so the item and its
//   definition stay where they are. To settle, it saves its copy, and then writes the receipt.
// - A guest's start is a rescue even if nobody asked for one, since it may yet fail.
// - A lease leaves this host's will before any other host can be granted it, but see Migrations.
// - A parked guest's lease stays held and listed after its holder has ended: see parking.cc.
class LostLeases {
 public:
  // Those of the leases that a live host has to itself, or may just have won. Each comes with the
  // generation that is on offer, or 0.
  using Taken = std::map<std::string, Generation>;
  using FindTaken = std::function<Task<Taken>(std::vector<std::string>)>;

  LostLeases(Disks& disks, Roster& roster, Membership& member, FindTaken find_taken);
  // Call it first, with what the last daemon left.
  void start(const Holdings& kept);

  // For a request that has `if_lost`.
  Task<Answered<>> before_ballot(const AcquireRequest& asked);
  // Call it once the ballot is won.
  Task<Answered<>> before_grant(const AcquireRequest& asked, Generation generation);
  // Whether that has begun to write a receipt.
  bool is_signing(const std::string& lease) const { return signing_.contains(lease); }
  // Call one of these after that, and the second even if it was cancelled.
  void note_grant(const AcquireRequest& asked, const Holding& holding, HostId giver);
  void note_end_of_bid(const std::string& lease);
  // A reserved grant has a new generation.
  void note_renewal(const std::string& lease, Generation generation, Generation reserved_as);
  // A reserved grant has passed to a holder that writes to those disks.
  void note_taken(const std::string& lease, DiskSet image_disks);
  // Its holder has ended. Only an offer settles a rescue.
  void note_rest(const std::string& lease, bool offered);
  void note_release(const std::string& lease);
  // No other host may see a release or an offer while this holds.
  bool is_behind(const std::string& lease) const;
  Task<> catch_up(const std::string& lease);
  bool is_rescuing(const std::string& lease) const { return rescues_.contains(lease); }
  // For a bid that waits for a drain, so that its grant then has less to do. `granted_as` is
  // its generation if only that drain is left, and otherwise 0.
  void prepare(const std::string& lease, Generation granted_as);
  // Takes back what that wrote, since another host may now win.
  void note_end_of_claim(const std::string& lease);
  // For a takeover's ballot that is about to begin.
  void read_ahead(const std::string& lease);
  // Whether a grant may be held up by wills that only other hosts can read.
  bool is_held_up(const std::string& lease) const;
  // Returns once this host can tell whether the lease is lost.
  Task<> await_wills(std::string lease);

  // Whether that holder of its host ID had the lost lease itself. It can tell only until the ID's
  // next holder has written a will.
  Task<bool> was_held_by(LostLease lost, Incarnation holder);

  // As in LostCalls.
  Task<LostList> list(LostQuery query);
  Task<tenure::Estates> await_change(uint64_t seen) { return news_.await_change(seen); }
  Task<Answered<>> change(std::string lease, Generation generation,
                          std::optional<Will::Change> change);
  Task<Answered<Definition>> definition(std::string lease, Generation generation);
  Generation held(const std::string& lease) const;
  Task<> before_confirming(std::string lease);
  void confirm(const std::string& lease);
  bool note_taker(const std::string& lease, Taker taker);
  void note_run(const std::string& lease, Time began, Time ended);
  void note_start(const std::string& lease, Generation generation, Time up_at, bool was_held);
  void note_attendance(const std::string& lease, Generation generation);
  void note_failure(const std::string& lease, Generation generation, std::string_view why) {
    if (Rescue* const rescue = find_rescue(lease, generation)) rescue->trial.failure = why;
  }
  void offer_room(std::optional<HostFacts> facts) { will_.offer_room(std::move(facts)); }
  bool was_taken(const std::string& lease) const {
    return is_rescuing(lease) && rescues_.at(lease).was_taken;
  }
  void keep_listed(const std::string& lease, bool keeps);
  void note_arrival(const std::string& lease) {
    if (scheduler_.defends("an-arrival-writes-a-receipt")) migrations_.note_arrival(lease);
  }
  Task<Answered<>> note_pages(std::string lease, Generation generation, bool are_ordinary);
  bool is_relisting(const std::string& lease) const { return will_.is_relisting(lease); }
  std::vector<LostLease> guests(bool only_defined = true) const;
  std::vector<OpenRescue> rescues() const;

  // Whether that grant is to outlive its holder. If so, call the second in place of a release.
  bool parks(const std::string& lease) const;
  void note_parked(const std::string& lease);
  // The grant of a parked guest has been reserved for its start.
  void reopen(const std::string& lease);
  // What the first definition of a guest that has just been handed over comes with, if anything.
  std::optional<ParkMark> mark_of_an_arrival() const;
  Task<Answered<>> mark_parked(std::string lease, Generation generation, ParkMark::Stage stage);

  Task<bool> carry() { return sweeper_.carry(); }
  DiskSet unended() const { return pen_.unended(); }

 private:
  struct Rescue {
    // kUngranted and kGranted are an ordinary grant's. At kEnded the taker has gone, and the
    // rescuer may yet say that it had started.
    enum class Stage : uint8_t { kOpen, kSettling, kGivingBack, kUngranted, kGranted, kEnded };

    Estates::Found found;
    Trial trial;
    Stage stage = Stage::kOpen;
    bool is_redefined = false;  // Its old definition must not be read any more.
    bool was_taken = false;
    bool has_ended = false;  // Its taker has, though something may still keep the lease.
    // A successor does not know these. It hears again from a taker that has anything to say.
    Taker taker = Taker::kRuns;
    Time heard_by = kLongAgo;  // Its taker has had time for that by then.
    Time found_at = kLongAgo;
    // Its taker's command ran between the first two, and its rescuer says when the guest was up.
    Time began = kNever;
    Time ended = kNever;
    Time up_at = kNever;
    bool was_held = false;  // At that time, by its rescuer's word.
    bool is_attended = false;

    // Of a guest that is parked here. It has no lost item, and writes no trial or receipt.
    bool is_own() const { return found.estate == 0; }
    bool has_been_up() const {
      return began == kNever ? stage == Stage::kEnded && was_held : began < up_at && up_at < ended;
    }
  };

  Task<> hurry_through_takeovers();
  Task<LostList> list_lost(LostQuery query);
  Task<LostList> list_guests(LostQuery query);
  ParkMark mark_of(const std::string& lease) const;
  void hold_back_parked(std::vector<LostLease>& lost) const;
  Task<std::optional<Estates::Lost>> find_lost(const AcquireRequest& asked);
  Task<Answered<Estates::Lost>> admit(const AcquireRequest& asked);
  Task<> sign(std::string lease, Generation generation);
  bool is_at(const std::string& lease, Rescue::Stage stage) const;
  void finish_signing(const std::string& lease);
  Task<> sign_once_heard(Rescue granted);
  Task<> await_taker(std::string lease, Rescue::Stage stage);
  void note_use(const std::string& lease);
  Task<> begin_rescue(Estates::Lost lost, Generation generation, Rescue::Stage stage);
  Task<> resume_rescue(Rescue rescue);
  Task<> await_copy(const Rescue& rescue);
  Task<> look_ahead(std::string lease, Generation granted_as);
  Task<> write_receipts(std::vector<Estates::Found> items);
  Task<> write_trial(Rescue rescue);
  Generation renewed(const std::string& lease, Generation generation) const;
  Rescue* find_rescue(const std::string& lease, Generation generation);
  Task<> give_back(std::string lease);
  Task<> await_rescuer(std::string lease);
  Task<Result<bool>> settle(std::string lease, std::optional<Will::Change> change);
  Task<> settle_unasked(std::string lease);
  void end_rescue(const std::string& lease, Generation generation);
  void note(const Rescue& rescue);

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Roster& roster_;
  Membership& member_;
  const FindTaken find_taken_;
  Pen pen_{disks_, member_};
  Holdings holdings_;
  std::map<std::string, Rescue> rescues_;
  std::map<std::string, std::string> failed_unparks_;  // Why, by lease.
  std::set<std::string> preparing_;
  std::set<std::string> signing_;
  Signal changed_{scheduler_};
  Signal released_{scheduler_};  // Or offered.
  WillReader reader_;
  Estates estates_;
  Scribe scribe_{disks_, pen_, Lane::kUrgent, disks_.timers().fence / 2};
  Will will_;
  Migrations migrations_;
  EstateNews news_;
  Sweeper sweeper_;
  Time next_settling_ = kLongAgo;
  std::map<std::string, Tasks> looking_ahead_;  // Until the bid ends.
  Tasks tasks_;
};

}  // namespace tenure::wills
