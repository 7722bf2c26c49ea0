#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "protocol/core/shares.h"
#include "protocol/kept_by_mount.h"
#include "protocol/policy/claim_limit.h"
#include "protocol/policy/contention_policy.h"
#include "protocol/requests/lease_state.h"
#include "protocol/requests/name_agreement.h"
#include "protocol/requests/newest_terms.h"
#include "protocol/requests/request.h"
#include "protocol/requests/silences.h"
#include "protocol/requests/watches.h"
#include "protocol/vitals.h"

namespace tenure {
namespace wills {
class LostLeases;
}

// This host's requests for leases: their order, their deadlines, and what it holds.
// For each lease, one request at a time runs ballots, and the others queue behind it.
// What the host has of the lease is its LeaseState, which only `move` changes.
class Leases {
 public:
  using RequestId = uint64_t;
  // Says why this host cannot take leases now, or nothing if it can.
  using Obstacle = std::function<std::optional<std::string>()>;

  Leases(Disks& disks, Obstacle obstacle, SessionCheck check_sessions);
  ~Leases();

  // Requests wait until this is called.
  void open(Roster& roster, Areas& areas, Membership& member);
  // Takes up what the last daemon had, straight after `open`. Returns its grants and offers.
  std::vector<Kept> resume();
  // Ends every request as unavailable, now and from now on.
  void shut(std::string reason);
  // While it is, requests for new work are refused. While that is not known, all requests wait.
  void set_cordoned(std::optional<bool> cordoned);
  // It refuses requests at once, for reasons that this class cannot know.
  using Rule = std::function<Result<>(const AcquireRequest&)>;
  void set_rule(Rule rule) { rule_ = std::move(rule); }
  using OnAgreement = std::function<void(NameAgreement::Refusal)>;
  void agree_on_names(NameSet names, Duration wait, OnAgreement done);

  RequestId acquire(AcquireRequest request, std::function<void(AcquireResult)> done);
  void cancel(RequestId id);
  Result<> release(const std::string& name, ImageWrites writes, std::function<void()> done);

  bool holds(const std::string& name, Generation generation);
  bool offers(const std::string& name, Generation generation) const {
    return offered(name) == generation;
  }
  size_t spent_room() const { return member_ != nullptr ? member_->ledger().spent_room() : 0; }
  std::vector<std::string> leases_with_value(std::string_view value) const {
    if (member_ == nullptr) return {};
    return member_->ledger().leases_with_value(value);
  }
  void keep_until(const std::string& name, Generation generation, std::string what);

  Result<Generation> offer(const std::string& name, std::function<void()> done, uint32_t user,
                           bool clean = false, Tie tie = 0);
  DiskSet drain_for_clean_offer(Time watched, DiskSet image_disks);
  bool may_present_share(const std::string& name, uint32_t user) const {
    return shares_ && shares_->may_present(name, user);
  }
  bool close_offer(const std::string& name, Generation generation, std::function<void()> done);

  // `done` runs once what has been done with the lease so far is on a majority.
  void await_written(const std::string& name, std::function<void()> done);

  // Call it with each step.
  void follow_the_places();
  bool holds_alone(const std::string& name) { return held_alone(name) != nullptr; }

  Result<> publish(const std::string& name, const std::string& value, std::function<void()> done);
  Watches& watches() { return watches_; }

  bool is_open() const { return member_ != nullptr; }
  // Null until then, and for good if the disks have no room for wills.
  wills::LostLeases* lost() const { return lost_.get(); }
  bool are_wills_overdue(Time awaited_since, Time wait_ends) const;
  // Whether that grant is one that nobody has taken yet. Unset if it has ended. 0 stands for any.
  std::optional<bool> is_reserved(const std::string& name, Generation generation);

  // Keeps a grant for the next taker again. Its last one must have written nothing.
  void reserve_again(const std::string& name);
  // Whether this host holds it only for a parked guest. The second is as in LostCalls.
  bool is_parked(const std::string& name) const;
  std::optional<AcquireResult> reopen(const std::string& name, Generation generation);

  // How many have open offers, or holders whose writes this host may still deliver.
  size_t held() const;
  LeaseCensus census() const;
  // Adds what only this host knows.
  void complete(std::vector<LeaseStatus>& statuses);
  // Returns whether every release and cancellation reached the disks in time.
  Task<bool> await_idle(Time deadline);

 private:
  using Request = OpenRequest;
  // Requests with the same need wait for the same drains.
  struct Need {
    DiskSet image_disks;
    bool shared = false;
    Generation presents = 0;

    bool operator==(const Need&) const = default;
  };

  struct Refusal {
    Outcome outcome;
    bool stands = true;       // No attempt is under way that could end otherwise.
    bool may_be_old = false;  // It comes from a bid that began before the request.
  };

  struct Lease {
    Lease(Scheduler& scheduler) : changed(scheduler) {}
    void add_presenter(RequestId id);
    // Whether that generation names its last grant. 0 stands for any.
    bool goes_by(Generation generation) const {
      return generation == 0 || generation == holder.generation || generation == reserved_as;
    }
    bool is_held() const { return state == LeaseState::kHeld || state == LeaseState::kEnding; }
    // The mount then counts as its holder.
    bool is_kept_by_mount() const { return kept_until.ends_with(kKeptByMount); }

    std::set<RequestId> queue;
    std::set<RequestId> presenters;  // Those in the queue who present or overtake. They go first.
    std::set<RequestId> waiting_writers;  // Those in the queue who wait, and not for a share.
    std::set<RequestId> parked;           // Those in the queue who let others by.
    std::optional<Refusal> refusal;       // What last stood in the way.
    RequestId refusal_covers = 0;         // It may rest on reads older than any later request.
    RequestId claim_covers = 0;           // The last request that came before the bid claimed.
    RequestId turn = 0;                   // Whose bid is running, if any.
    Need turn_need;
    bool ripens = false;      // That bid has won, and waits for its claim to ripen.
    Time ripened = kLongAgo;  // When that last ended.

    LeaseState state = LeaseState::kNone;
    Time holder_began = kLongAgo;
    Time holder_ended;
    Holder holder;             // The last that held it alone.
    DiskSet image_disks;       // Of that holder.
    bool is_mapped = false;    // Its request named them.
    uint32_t user = 0;         // The same, as in AcquireRequest.
    std::string kept_until;    // See Node::keep_until.
    bool is_reserved = false;  // See AcquireRequest::reserves.
    bool is_for_the_invited = false;
    bool is_alias = false;
    Generation took_back = 0;    // The offer that its holder took, if it had made that itself.
    Generation reserved_as = 0;  // As in wills::Holding.
    Time awaits_wills_since = kNever;
    // While there are any, its entry is behind its state.
    std::vector<std::function<void()>> when_written;
    Signal changed;
  };

  Result<> admit(const AcquireRequest& request) const;
  Result<> check_image_disks(const AcquireRequest& request) const;
  void advance(RequestId id, Request::State next);
  bool is_pending(RequestId id) const;
  Task<> attend(RequestId id, Result<> admitted);
  bool end_if_due(RequestId id);
  std::optional<AcquireResult> reason_to_give_up(RequestId id) const;
  std::optional<AcquireResult> reason_not_to_vote(Duration overdue) const;
  bool is_shed(RequestId id) const;
  AcquireResult reason_for_lateness(RequestId id) const;
  std::optional<Refusal> final_refusal(RequestId id) const;
  std::optional<Refusal> refusal_for(const Lease& lease, RequestId id) const;
  bool has_waiting_presenter(const Lease& lease) const;
  bool is_behind_a_waiter(const Lease& lease, RequestId id) const;
  Task<> send_refusal(RequestId id, Refusal refusal);
  Task<Outcome> refuse_afresh(AcquireRequest asked, Refusal old);
  std::function<void(AcquireResult)> withdraw(RequestId id);
  void refuse(Lease& lease, const Outcome& refusal);
  DiskSet image_disks_of(const AcquireRequest& request) const {
    return disks_.image_arrays().of(request.image_disks.value_or(disks_.all()));
  }
  DiskSet image_disks_of(RequestId id) const { return image_disks_of(requests_.at(id).asked); }
  bool is_mapped(const AcquireRequest& request) const {
    return request.image_disks && disks_.image_arrays().knows(*request.image_disks);
  }

  Need need_of(RequestId id) const {
    return {image_disks_of(id), requests_.at(id).asked.shared, requests_.at(id).asked.presents};
  }

  bool is_idle() const;
  Lease& find_or_add(const std::string& name);
  void move(const std::string& name, Lease& lease, LeaseState next);
  Task<> serve(std::string name);
  Task<> write_state(const std::string& name, Lease& lease);
  void rest(const std::string& name, const Lease& lease);
  Task<> stand_by(const std::string& name, Lease& lease);
  Task<> pursue(const std::string& name, Lease& lease, RequestId id);
  bool turn_away(const Lease& lease, RequestId id);
  Task<> contend(Bid& bid, Lease& lease, RequestId id, std::optional<Outcome>& end);
  Task<Outcome> attempt(Bid& bid, Lease& lease, RequestId id, Manner& manner);
  Task<Outcome> run_ballot(Bid& bid, RequestId id);
  Task<> let_ripen(Bid& bid, Lease& lease);
  Task<> pause(Bid& bid, RequestId id);
  Task<bool> make_room(Time deadline);
  void note_obstacle(const Bid& bid, Lease& lease, RequestId id, const Outcome& obstacle);
  void conclude(Bid& bid, Lease& lease, RequestId id, const Outcome& end);
  Result<> check_queues_for(const AcquireRequest& request) const;
  Task<> await_agreement(NameSet names, Time deadline, OnAgreement done);
  Result<> check_cordon_for(const AcquireRequest& request) const;
  Generation offered(const std::string& name) const {
    return handovers_ ? handovers_->offer(name).generation : 0;
  }

  std::optional<RequestId> next_in_line(const std::string& name, const Lease& lease) const;
  RequestId whose_turn(const Lease& lease) const;
  RequestId reader_to_let_by(const Lease& lease) const;
  const Outcome* drain_awaited(const Lease& lease, RequestId id) const;
  Task<> unpark(Lease& lease, RequestId id);
  Outcome own_obstacle(const std::string& name, const Lease& lease) const;
  std::optional<Outcome> own_strays(const Lease& lease, RequestId id) const;
  bool is_superseded_by_strays(const AcquireRequest& presenter) const;

  void start_wills();
  void keep_parked(const std::string& name, Lease& lease, std::function<void()> done);
  // Whether this host may leave with that lease as it is.
  bool is_at_rest(const std::string& name) const;
  void tell_wills(const std::string& name, LeaseState was, LeaseState next);
  void prepare_wills(RequestId id, const Bid& bid, DiskSet undrained);
  Task<bool> ask_wills(RequestId id, const Bid& bid);
  bool is_being_granted(RequestId id) const;
  RequestId taker_of(const Lease& lease) const;
  Task<> serve_taker(const std::string& name, Lease& lease, RequestId id);
  Task<> renew_reserved(const std::string& name, Lease& lease);
  Task<> widen(const std::string& name, Lease& lease, RequestId id);
  void pass_on(const std::string& name, Lease& lease, RequestId id);

  void hold(Lease& lease, RequestId id, const Bid& bid);
  void grant_share(Lease& lease, RequestId winner, const Bid& bid);
  void note(const std::string& name, const Lease& lease);
  LeaseState resumed_state(const Entry& entry) const;
  Lease* held_alone(const std::string& name);
  bool may_have_strays(const Lease& lease, DiskSet image_disks, ImageWrites writes) const;
  // If it has to, it takes `done` for the end of that.
  void drain_for_reader(const std::string& name, ImageWrites writes, std::function<void()>& done);
  void release_share(const std::string& name, ImageWrites writes, std::function<void()> done);
  void on_share_ended(const std::string& name, std::function<void()> done);
  void on_strays_changed(const std::string& name, std::vector<std::function<void()>> ended);
  static void await_write(Lease& lease, std::function<void()> done);
  Task<> after_write(std::function<void()> done);

  Disks& disks_;
  Scheduler& scheduler_;
  Obstacle obstacle_;
  SessionCheck check_sessions_;
  std::optional<StrayWrites> strays_;
  std::optional<Handovers> handovers_;
  std::optional<Shares> shares_;
  std::optional<BallotPacer> pacer_;
  std::optional<Ballots> ballots_;
  std::optional<ContentionPolicy> contention_;
  std::optional<Silences> silences_;
  std::optional<NameAgreement> name_agreement_;
  std::unique_ptr<wills::LostLeases> lost_;
  ClaimLimit claim_limit_{disks_};
  Watches watches_{disks_};
  NewestTerms newest_terms_{Notebook::Kind::kReported};
  Roster* roster_ = nullptr;
  Membership* member_ = nullptr;
  Time opened_at_ = kLongAgo;
  std::optional<std::string> shut_;
  Rule rule_ = [](const AcquireRequest&) { return Result<>(); };
  std::optional<bool> cordoned_ = false;
  Signal cordon_changed_{scheduler_};
  RequestId requests_made_ = 0;
  Time last_asked_ = kLongAgo;
  Signal idle_{scheduler_};
  std::map<std::string, Lease> leases_;
  std::map<RequestId, Request> requests_;
  Tasks tasks_;
};

}  // namespace tenure
