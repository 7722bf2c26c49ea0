#pragma once

#include <array>
#include <deque>
#include <vector>

#include "protocol/io/link.h"
#include "protocol/layout/image_arrays.h"
#include "protocol/layout/step.h"
#include "protocol/layout/timer_setting.h"

namespace tenure {

// The cluster's disks, as one host sees them: a link to each, and which of them may count.
class Disks {
 public:
  // For a place beyond the list, once a step names it. Without it, such a disk is never reached.
  using DiskAt = std::function<Disk&(size_t place)>;

  Disks(Scheduler& scheduler, const std::vector<Disk*>& disks, DiskAt disk_at = {});

  // For a host with a real watchdog, before any disk is used: see Link::demand_identity.
  void demand_identities() {
    demands_identities_ = true;
    for (Link& link : links_) link.demand_identity();
  }
  // Sets the cluster that the disks must belong to. A host that joins learns it by `identify`.
  void expect(const Cluster& cluster, const Step& step = {});
  bool identified() const { return cluster_.disks != 0; }
  const Cluster& cluster() const { return cluster_; }
  const Layout& layout() const { return cluster_.layout; }
  void note_open_gate(uint32_t gate) { cluster_.layout.open(gate); }
  // For pace and patience only, as hosts' spans differ and change. Safety goes by the two below,
  // by Roster::span for another host, and by Membership for this one.
  const Timers& timers() const { return timers_; }
  // The span of any host that arms its watchdog before it has an ID. It never changes.
  Span claim_span() const { return cluster_.timers.claim_span(); }
  // No host's span is longer, so a wait for hosts that may be unseen goes by this. It can rise with
  // any read of the roster: look again after the read that ends the wait.
  Span longest_span() const;
  // In that time each host renews, or is reset and its writes have had time to end.
  Duration time_to_settle() const { return longest_span().fence_with_drift() + timers().drain; }
  // The span with that fence time, or a claim's if that is longer.
  Span at_least_a_claims(Duration fence) const;
  const TimerSetting& setting() const { return setting_; }
  void adopt(const TimerSetting& setting);
  // No span may be longer than this, or ever become longer than the limit.
  Duration allowed_fence() const { return std::min<Duration>(setting_.allowed, fence_limit()); }
  Duration fence_limit() const { return std::min<Duration>(header_limit_, lowered_.allowed); }
  // What a host waits for if no peer vouches for it, as the setting may then be an old copy's.
  Duration awaited_limit() const { return std::min<Duration>(header_limit_, lowered_.awaited); }
  LoweredLimit lowered_limit() const { return lowered_; }
  void adopt(LoweredLimit limit) { lowered_ = limit; }
  // The step in force here: see core/steps.h.
  const Step& step() const { return step_; }
  void adopt(const Step& step);
  Time stepped_at() const { return stepped_at_; }
  // When the step last went from one side of a change in the number of disks to the joint step, or
  // on to a side. The count is of those times.
  Time reseated_at() const { return reseated_at_; }
  uint64_t reseatings() const { return reseatings_; }
  // The disks that are out, but on which some host may count a write all the same: see Promises.
  // They are treated as on standby.
  DiskSet disputed() const { return step_.out & counted_by_peers_; }
  void set_counted_by_peers(DiskSet disks);
  bool is_unvouched() const { return is_unvouched_; }
  void set_unvouched(bool unvouched) { is_unvouched_ = unvouched; }

  // It only grows. The link of a place that is not among `all` has no session.
  size_t size() const { return links_.size(); }
  // Sees to it that those places have links.
  void link_up(DiskSet places);
  // Calls `start` for each link, and for each later one for as long as `tasks` live.
  template <typename Start>
  void for_each_link(Tasks& tasks, Start start) {
    for (size_t place = 0; place < size(); ++place) start(place);
    if (size() < kMaxDisks) tasks.spawn(for_each_later_link(std::move(start)));
  }
  size_t majority() const { return majority_of(voting().count()); }
  Link& operator[](size_t place) { return links_[place]; }
  const Link& operator[](size_t place) const { return links_[place]; }

  template <typename Test>
  DiskSet where(Test test) const {
    DiskSet set;
    for (size_t place = 0; place < size(); ++place) set[place] = all_[place] && test(place);
    return set;
  }
  // Every place. Each is also an array that may have images, so drains go by this.
  DiskSet all() const { return all_; }
  // Ask it before going by the disks that a lease names.
  ImageArrays image_arrays() const { return {all_, step_}; }
  DiskSet by_turns(size_t turn) const {
    return DiskSet().set(places_in(all_)[turn % all_.count()]);
  }
  // Whether some host may count on one disk alone.
  bool has_only_one() const { return (all_ & ~step_.moving).count() == 1; }
  // The places that this host's majorities are made of.
  DiskSet voting() const { return all() & ~step_.not_voting(); }
  // Those, and any other on which some host may count a write. An audit needs them all.
  // For a read, give its start: a host may have counted on a disk that has gone out since.
  DiskSet in_use(Time since = kNever) const {
    return since >= went_out_at_ ? all() & ~step_.waiting() & (~step_.out | disputed()) : all();
  }
  Time went_out_at() const { return went_out_at_; }
  // Connected, and labelled as this cluster's disk for their place.
  DiskSet usable() const;
  // Usable, and neither failing nor silent.
  DiskSet answering() const;
  // Of those, the ones with no fault that stops this host's writes.
  DiskSet taking_writes() const;
  // Those that a ballot waits for: see Link::keeps_up. Laggards are left out while there is leave.
  DiskSet keeping_up() const;
  // Whether every disk answers, and most are far behind. A ballot then waits for them all, and for
  // longer. That costs less than a claim that ripens, for which each host would have to check in.
  bool are_all_behind() const;
  Duration longest_lag() const { return are_all_behind() ? timers_.fence / 3 : Link::kLongestLag; }
  // Waits for the disks beyond a majority, until they are `done` or their LagLimit has come.
  Task<> await_the_rest(std::function<bool()> done, Time since);
  // See Standing. Trusted disks vote in reads, and cached ones in searches of flags and notes too.
  DiskSet trusted() const;
  DiskSet cached() const;
  bool takes(Voucher of_a_cache) const;
  DiskSet audited(bool fully) const;
  DiskSet vouched_for(bool fully) const;
  // See Probation. The time is for messages, and kLongAgo once the probation is served.
  void withhold_trust(bool withheld) {
    withholds_trust_ = withheld;
    for (Link& link : links_) link.standing().withhold_trust(withheld);
  }
  Time probation_ends() const { return probation_ends_; }
  void set_probation_ends(Time time) { probation_ends_ = time; }
  // A host that boots in a Crowd does. Until then, a read counts if every disk answers it.
  bool puts_off_audit() const { return puts_off_audit_; }
  void put_off_audit(bool puts_off);
  bool counts_without_audit() const;
  // Whether that would hold if every disk answered.
  bool may_do_without_audit() const;
  // Waits a while for them to, and returns whether it holds.
  Task<bool> outwait_a_late_disk();
  // Those of a later revision. One is enough to show that all the rest have forgotten.
  DiskSet later() const;
  // The latest Standing::blind_since.
  Time blind_since() const;
  DiskSet blank() const;
  // Those whose headers name no WWID, so that a snapshot can pass for one.
  DiskSet unnamed() const {
    return where([this](size_t d) { return links_[d].label().wwid.empty(); });
  }
  DiskSet disowned() const {
    return where([this](size_t d) { return links_[d].disowned(); });
  }
  // Those on which peers may not be looking for this host's renewals: see Divergence.
  DiskSet deserted() const;
  // Those that the last daemon had found deserted, until this one knows better.
  DiskSet deserted_before() const { return deserted_before_; }
  void set_deserted_before(DiskSet disks);
  DiskSet slow() const;
  // Of those, the ones that no burst of the fleet's own accounts for. Hosts give the cache up only
  // on these, as reads of the table would keep a crowded array slow.
  DiskSet slow_for_long() const;
  // Those on which the fleet gives way to a takeover: see IoQueue::yields.
  DiskSet yielding() const;
  // Those last seen closed or sealed for maintenance, or with a later revision.
  DiskSet closed() const;
  // Those connected for a fence time before `time`, by when every live host had renewed
  // on a majority: a loss before the connection can no longer hide one.
  DiskSet settled(Time time) const;
  // The same on the word of a peer, which had been heard by then.
  DiskSet settled_for_peers(Time time) const;
  // A blank disk is not excused: the path may be wrong, and the real disk have more to tell.
  bool is_everything(DiskSet set) const { return set == all(); }
  bool has_all_in_use(DiskSet set, Time since = kNever) const {
    return (in_use(since) & ~set).none();
  }
  // Whether they are enough for this host to read or write.
  bool is_majority(DiskSet set) const { return (set & voting()).count() >= majority(); }
  // Whether they may be enough for any host. Doubts go by this: a write can be on these alone.
  bool could_be_a_majority(DiskSet set, Time since = kNever) const {
    return (set & in_use(since)).count() >= majority() ||
           (step_.is_joint() && is_majority_of(all_ & ~step_.moving, set));
  }
  // The same for a sign of a restore. A disk that is out may count for a host that has joined
  // unseen, until this one has an ID and has looked for such hosts: see Promises.
  bool could_have_forgotten(DiskSet set) const {
    return could_be_a_majority(set) ||
           (may_be_forked_ && step_.out.any() && is_majority_of(all_, set | step_.out));
  }
  void rule_out_a_fork() { may_be_forked_ = false; }
  // Whether every write that counted is on one of them. One of two disks will do.
  bool meets_every_majority(DiskSet set, Time since) const {
    return !could_be_a_majority(~set, since);
  }

  // See Laggards.
  DiskSet laggards() const { return laggards_; }
  void set_laggards(DiskSet disks) { laggards_ = disks; }
  struct Leave {
    DiskSet needed;  // Every host uses these.
    Time until = kLongAgo;
    Time shown = kNever;  // The marks on each of them have told of it ever since.
    Time from = kLongAgo;
  };
  // None unless it holds now, and this host can use each disk that it needs.
  std::optional<Leave> leave() const;
  void set_leave(Leave leave);
  // The disks that leave will pass over as soon as it is ripe.
  DiskSet soon_passed_over() const;

  // Those that answer, whatever is on them: the images beside a blank LUN may be in use.
  DiskSet reached() const;
  // Arrays that are declared gone for good count as drained, unless they turn out to be reached.
  // A host that is connecting to one, or has only just lost it, does not know that yet.
  DiskSet gone() const { return gone_; }
  DiskSet waived() const { return gone_.any() ? gone_ & ~reached() & ~lately_reached_ : DiskSet(); }
  void set_gone(DiskSet gone);

  // The most writes that a host may leave behind: Cluster::queue_bound, unless one that had joined
  // has outgrown that. Pulses and notices carry it, so a host knows it before it knows of a
  // verdict.
  uint32_t deepest_queue() const { return deepest_queue_; }
  void note_queue(uint32_t depth);

  // Starts drain checks on those of `wanted` that have not drained since `time`, and returns them.
  DiskSet drain_since(Time time, DiskSet wanted, Lane lane = Lane::kBallot);
  DiskSet drained_since(Time time) const { return waived() | checked_since(time); }
  // Without the waiver, which holds for this host alone.
  DiskSet checked_since(Time time) const;
  // Returns once this host can send nothing more of any write made so far. One to `spared` is
  // aborted like the rest, but not waited for if the kernel keeps it.
  Task<> let_go_of_writes(Range spared = {0, 0});

  void ping_all();
  // How long a small request has lately taken to reach a majority.
  Duration latency() const;
  // What to expect if many hosts act at once. Giving way makes slow disks look quick.
  Duration latency_in_a_crowd();

  // The last that was answered, for the choice of when to ask another disk.
  struct LargeRead {
    Time ended = kLongAgo;
    Duration took{};
  };
  LargeRead& last_large_read(size_t place) { return large_reads_[place]; }

  // While one of these lives, this host's ballots are urgent.
  class Hurry {
   public:
    explicit Hurry(Disks& disks) : disks_(disks) { disks_.count_hurries(1); }
    Hurry(const Hurry&) = delete;
    ~Hurry() { disks_.count_hurries(-1); }

   private:
    Disks& disks_;
  };
  template <typename T>
  Task<T> in_a_hurry(Task<T> task) {
    const Hurry hurry(*this);
    co_return co_await task;
  }

  Scheduler& scheduler() const { return scheduler_; }
  Signal& changed() { return changed_; }

 private:
  template <typename Start>
  Task<> for_each_later_link(Start start) {
    for (size_t place = size(); place < kMaxDisks; ++place) {
      while (size() <= place) co_await linked_.wait();
      start(place);
    }
  }
  void seat();
  void note_change_of_use(DiskSet before);
  void count_hurries(int change);
  Task<> follow_gone_disk(size_t place);

  Scheduler& scheduler_;
  Signal changed_{scheduler_};
  Signal linked_{scheduler_};
  const DiskAt disk_at_;
  std::deque<Link> links_;
  DiskSet all_;
  bool demands_identities_ = false;
  Time reseated_at_ = kLongAgo;
  uint64_t reseatings_ = 0;
  Cluster cluster_;
  TimerSetting setting_;
  Duration header_limit_{};
  LoweredLimit lowered_;
  Step step_;
  DiskSet counted_by_peers_;
  Time stepped_at_ = kLongAgo;
  Time went_out_at_ = kLongAgo;
  Timers timers_{};
  uint32_t deepest_queue_ = 0;
  DiskSet deserted_before_;
  DiskSet laggards_;
  Leave leave_;
  DiskSet gone_;
  DiskSet followed_;
  DiskSet lately_reached_;
  const Time began_ = scheduler_.now();
  std::array<LargeRead, kMaxDisks> large_reads_;
  Time probation_ends_ = kLongAgo;
  int hurries_ = 0;
  bool is_unvouched_ = false;
  bool withholds_trust_ = false;
  bool may_be_forked_ = scheduler_.defends("a-newcomer-counts-an-out-disk");
  bool puts_off_audit_ = false;
  Tasks tasks_;
};

}  // namespace tenure
