#pragma once

#include <functional>

#include "protocol/core/announcer.h"
#include "protocol/core/own_span.h"
#include "protocol/core/publisher.h"
#include "protocol/core/renewal_limit.h"
#include "protocol/core/span_choice.h"
#include "protocol/io/mirror.h"
#include "protocol/io/pulses.h"
#include "protocol/notebook.h"
#include "protocol/renewal.h"
#include "protocol/roster/roster.h"
#include "protocol/trust/recovery.h"
#include "protocol/trust/testimony.h"
#include "protocol/watchdog.h"

namespace tenure {

// One incarnation of one host ID, from a won claim to its end: the record, its renewals, and the
// expiry.
class Membership {
 public:
  // `armed` is when the watchdog was armed for the claim. It is the date of renewal 0.
  // The roster must hold the ID's last record, read from a majority since its verdict.
  Membership(Disks& disks, Roster& roster, Watchdog& watchdog, Recovery& recovery, HostId id,
             Incarnation incarnation, std::string host_name, Time armed);
  ~Membership() {
    if (roster_.own_pulses() == &pulses_) roster_.set_own_pulses(nullptr);
  }

  HostId id() const { return id_; }
  Epoch epoch() const { return record_.stamp.epoch; }
  Incarnation incarnation() const { return record_.stamp.incarnation(); }
  // When the last renewal that a majority acknowledged was first sent.
  Time date() const { return date_; }
  Time expiry() const { return date_ + span().expiry - shortfall(); }
  // The cluster's, with the span of that renewal.
  Timers timers() const { return disks_.timers().with(span()); }
  const SpanChoice& span_choice() const { return span_choice_; }
  // A verdict on a running host means that some disk has lied. Its leases may have moved already.
  bool has_verdict() const { return roster_.board()[id_].has_verdict_on(incarnation()); }
  bool obeys_an_order() const { return obeys_; }
  bool live() const { return scheduler_.now() < expiry() && !has_verdict(); }
  Holder as_holder(Generation generation, bool shared = false) const {
    return {id_, epoch(), record_.host_name, generation, shared};
  }

  const Ledger& ledger() const { return ledger_; }
  // What the ID's earlier holders may have had, until every disk has drained for them.
  const Filter& inherited() const { return inherited_; }
  // These change the ledger, and start to write it. `write` fails if there is no room.
  bool write(const Entry& entry, size_t sector = 0);
  void erase(std::string_view lease);
  // The next version has all that shows that entry, even if a disk has acknowledged it before.
  void write_again(std::string_view lease);
  void let_slot_linger(std::string_view lease) { ledger_.let_slot_linger(lease); }
  void set_watching(const std::string& lease, bool watching);
  // Pages and records that are written from now on have it.
  void raise_floor(Generation floor);
  // Writes again if the record, now on a majority, vouches for much less than it could.
  void vouch();
  // A host that obeys an order leaves its will as it is, as one that has lost power does.
  bool may_write(size_t place) const { return !obeys_ && may_renew(place); }
  Mirror& mirror() { return mirror_; }
  const Mirror& mirror() const { return mirror_; }
  Cells& cells() { return cells_; }
  Announcer& announcer() { return announcer_; }
  const Pulses& pulses() const { return pulses_; }
  // The disks on which its entries cannot change until a write that failed has drained.
  DiskSet draining() const;
  // Those that it does not write at all, until they have drained for the ID's earlier holders.
  DiskSet unvacated() const { return disks_.all() & ~(drained_ | roster_.drained(id_)); }

  // See NameAgreement. The first renews at once, and returns when a majority has that pulse.
  Task<> state_names(NameSet names);
  void agree_on_stated_names();
  const NameSet& agreed_names() const { return names_.agreed; }

  // See steps.h. The second returns once the pulses acknowledge the step in force.
  void adopt(const Step& step);
  Task<> acknowledge_step();

  // Returns whether the record and the first pulse reached a majority before the expiry.
  Task<bool> establish();
  // While this host waited to join, from `since`, another may have joined unseen: see Ripening.
  struct MissedHosts {
    Time since = kLongAgo;
    Time until = kLongAgo;
    DiskSet undrained;
  };
  void forget_missed_hosts_on(DiskSet disks) { missed_hosts_.undrained &= ~disks; }
  void note_missed_hosts(MissedHosts missed) { missed_hosts_ = missed; }
  const MissedHosts& missed_hosts() const { return missed_hosts_; }
  // Returns at the expiry, or on reading its own verdict.
  Task<> keep_renewing(std::function<void(const Renewal&)> on_renewal);

  // Says in its record that it has heard a ResetOrder. It obeys, for good, only if a majority has
  // that before the generation clock reaches `limit`. So a later read can prove that it never will.
  Task<> take_order(Generation limit);
  // For a host that obeys: brings the watchdog's deadline forward, and then tells the peers.
  Task<> hasten_reset();

  // From then on it takes no order. It fails if a peer may be counting on this host's reset.
  bool begin_to_leave();
  // Says that this host has left, if the disks allow it soon.
  Task<> sign_off();
  // From now on it begins no write to those disks, and may to the others.
  void withhold_from(DiskSet disks);

  struct Identity {
    Cluster cluster;
    Step step;
    HostId id = 0;
    Incarnation incarnation;
    std::string host_name;
    bool demands_identities = false;  // Of its disks: see NodeConfig.
  };
  // Unset if the notebook's last daemon had not joined, or had left.
  static std::optional<Identity> identity_in(const Notebook& notebook);
  // Call one of these before anything is granted. `resume` is for a membership of that identity,
  // and the last daemon must have ended.
  void keep_in(Notebook& notebook);
  void resume(Notebook& notebook);
  Notebook& notebook() { return *notebook_; }
  bool resumed() const { return resumed_ != kNever; }

  // A daemon renews before it has drained for its predecessor's last write. Waits for that too, for
  // as long as it takes on healthy disks.
  Task<> await_first_write();
  // Starts no more writes. Returns whether a successor could write to a majority at once.
  Task<bool> pause(Time deadline);
  void unpause();

 private:
  Span span() const { return span_.counted.on_a_chip(span_choice_.shortest_reset()); }
  // How much of that span the RenewalLimit withholds.
  Duration shortfall() const {
    const Time deadline = date_ + span_.counted.fence;
    return deadline - std::min(deadline, latest_deadline_);
  }
  Time review_the_limit();
  void extend_deadline();
  Time next_renewal() const;
  Task<> keep_lifting_the_limit();
  bool may_renew(size_t place) const;
  void begin_pages();
  bool is_cheaper_without_pages() const;
  void note_sectors();
  void note_peers();
  void note_progress();
  void commit_progress();
  void assume_aborted_writes(DiskSet unended);
  void restore_ledger(const Notebook& notebook);
  Task<> acknowledge_replacements();
  Task<> note_early_testimony();
  // Its record, its pages with other hosts' between them, and its area.
  std::array<Range, 3> own_sectors() const;
  bool must_renew_at_once() const;
  Task<bool> live_until(Time time);
  void limit_drains(DiskSet checked);
  DiskSet note_drains();
  DiskSet note_filler();
  void send_pulse();
  void begin_renewal();
  void read_back();
  Task<> vouch_for_renewal();
  Generation saved() const;
  std::vector<Extent> compose(Mirror::Version version);

  Disks& disks_;
  Roster& roster_;
  Watchdog& watchdog_;
  const Recovery& recovery_;
  Scheduler& scheduler_;
  const HostId id_;
  Record record_;
  Filter inherited_;
  DiskSet drained_;  // For those holders.
  DiskSet filling_;  // A write of fill_spare_id may yet land on these.
  Testimony testimony_{disks_, roster_};
  Ledger ledger_;
  Publisher publisher_{disks_.cluster().id, disks_.layout(), id_};
  Time armed_;       // The date of renewal 0.
  Generation boot_;  // The generation clock then, or 0 if that daemon did not note it.
  Time date_;
  OwnSpan span_{disks_.claim_span(), disks_.claim_span()};
  RenewalLimit limit_;
  Time latest_deadline_ = kNever;  // As the watchdog was last told.
  Time renewed_;                   // The date of the newest renewal, acknowledged or not.
  bool renewing_ = false;          // The newest is not acknowledged yet.
  DiskSet disowned_;               // As the pulses tell it.
  uint64_t renewals_while_deserted_ = 0;
  Time won_ = renewed_;  // Its door was closed on a majority by then.
  bool leaving_ = false;
  // The three steps of a ResetOrder.
  bool ordered_ = false;
  bool obeys_ = false;
  bool hastened_ = false;
  Generation last_ordered_ = 0;  // The `highest` of the last record that told of one.
  uint64_t renewals_since_hastened_ = 0;
  // When the chores that need not follow every pulse were last done.
  Time record_read_back_ = kLongAgo;
  bool record_was_new_ = false;  // At the last read-back.
  std::array<Mirror::Version, kMaxDisks> versions_read_back_{};
  Time offers_renewed_ = kLongAgo;
  Time peers_noted_ = kLongAgo;
  DiskSet withheld_;
  bool paused_ = false;
  Notebook* notebook_ = nullptr;
  Time resumed_ = kNever;
  MissedHosts missed_hosts_;
  Generation saved_before_ = 0;  // What saved() was in the last daemon.
  struct {
    NameSet wanted;
    NameSet stated;  // In the newest pulse.
    NameSet agreed;
  } names_;
  Step acknowledged_;
  Signal renewal_saved_{scheduler_};
  Mirror mirror_;
  Pulses pulses_;
  Cells cells_{disks_, roster_.clock(), [this](size_t place) { return may_write(place); }};
  Announcer announcer_{disks_, mirror_, publisher_, cells_, id_};
  SpanChoice span_choice_{disks_, pulses_, watchdog_.shortest_reset()};
};

}  // namespace tenure
