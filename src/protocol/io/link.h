#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/scheduler.h"
#include "protocol/disk.h"
#include "protocol/io/channel.h"
#include "protocol/io/drain_check.h"
#include "protocol/io/labels.h"
#include "protocol/io/standing.h"
#include "protocol/layout/header.h"

namespace tenure {

// A shorter absence of several disks is only a *brief break*: see Probation.
inline Duration time_for_a_restore(const Timers& timers) { return 2 * timers.renew + 3s; }

// This host's use of one disk: whether it is the right disk and may vote, its drain checks, and
// reads and writes that count only within one session.
class Link {
 public:
  // `changed` is notified whenever the answer to a const method may have changed.
  Link(Scheduler& scheduler, Disk& disk, size_t place, Signal& changed);
  ~Link();

  // From now on the disk is used only while it is this cluster's disk for this place.
  void expect(const Cluster& cluster);
  // It is not used at all while the step has no such place. Its header is told of the others.
  void follow(const Step& step);
  void keep_pace_with(const Timers& timers);
  // Checks for what a host has left behind outlast that many writes from now on.
  void outlast(size_t writes) { drain(Backlog::kAHosts).check.outlast(writes); }
  const Label& label() const { return label_; }
  // When the read that last showed the label was sent.
  Time label_read() const { return label_read_; }
  // The last label that was read is of a later revision, even if the disk has failed since.
  bool is_later() const { return later_; }
  Disk& disk() const { return disk_; }
  // A bad header is mended only while the watchdog is armed, or that could undo a maintenance.
  void set_armed(bool armed);
  bool is_armed() const { return armed_; }

  // 0 while the disk is not usable. It changes whenever the disk may have lost writes.
  uint64_t session() const { return session_; }
  // Until a new disk's admission, some host may count its renewals on the one that it replaced.
  Time session_began() const { return std::max(session_began_, admitted_at_); }
  // The same, whenever the disk was admitted.
  Time session_opened() const { return session_began_; }
  // When the disk was last known to be there in a session, of this daemon's or of an earlier one's.
  std::optional<Time> last_heard() const { return session_ != 0 ? channel_.last_heard() : heard_; }
  void assume_heard(Time time) { heard_ = time; }
  // When a session last began after the disk had been unheard for the time of a restore.
  Time returned() const { return returned_; }
  // Whether the address leads to a device on which this daemon has used the cluster's disk.
  bool is_where_it_was() const { return used_device_ == disk_.device(); }
  // Acts as if the connection had broken, because the disk is found to have lost writes.
  void restart_session() { update_session(); }

  Standing& standing() { return standing_; }
  const Standing& standing() const { return standing_; }
  bool trusted() const { return standing_.state() >= Standing::State::kTrusted; }
  bool stale() const { return standing_.stale(); }
  bool unshared() const { return standing_.unshared(); }
  bool disowned() const { return standing_.split().disowned; }
  void set_unshared_with(std::string peer);

  // A disk that has been replaced is never used again. Writes to its successor count only once no
  // host can still be using it, or two majorities might not meet.
  void note_copies(uint32_t newest, uint32_t admitted);
  bool replaced() const { return label_.copy < newest_copy_; }
  // Nor is a snapshot or a clone, if the array says which LUN it is.
  bool is_a_copy() const { return label_.was_copied_to(disk_.wwid()) || lacks_identity(); }
  // From now on, a disk counts as a copy unless it shows that it is none: see
  // Label::lacks_identity.
  void demand_identity() { demands_identity_ = true; }
  bool demands_identity() const { return demands_identity_; }
  bool lacks_identity() const {
    return demands_identity_ && disk_.connection() != 0 && label_.lacks_identity(disk_.wwid());
  }
  bool admitted() const { return label_.copy <= admitted_copy_; }

  // Requests are numbered, so that an answer can show the session alive after some moment.
  uint64_t requests_sent() const { return channel_.requests_sent(); }
  bool answered_after(uint64_t request) const { return channel_.answered_after(request); }
  // Reads the label again, which leads to answered_after(requests_sent()) if the disk is there.
  void ping();
  // If a read of the label is unanswered, sends another now.
  void insist();
  // A read has found garbage. The array may have given the LUN's number to another, so writes wait
  // until the label has been read again.
  bool is_in_doubt() const { return doubts_settled_ < doubts_; }
  // Every write passes it first. For a pulse, the caller sees to that.
  WriteGate& gate() { return gate_; }

  // The ranges, one after another. Null if a read failed, or the session ended first. Sectors that
  // are known to be unreadable come with a bad checksum.
  Task<Buffer> read(Ranges ranges, Lane lane);

  // New contents may go to these sectors: every earlier write of this host's to them has ended.
  // The cache's sectors never wait for that.
  bool may_write(Range range) const { return session_ != 0 && has_ended(range); }
  bool has_ended(Range range) const;
  // With kSame, the caller sees to it that any unended write there has the same bytes.
  enum class Contents { kNew, kSame };
  // New contents fail, and nothing is sent, unless may_write. Nothing is resent unasked.
  Task<bool> write(std::vector<Extent> extents, Lane lane, Contents contents = Contents::kNew);
  // Sends a pulse at once. The caller sees to it that any unended write there has the same bytes.
  void send_pulse(const Extent& pulse, std::function<void(bool)> done);
  // For writes that a dead daemon may have left in flight.
  void assume_unended(Range range) { add_stray(range, Backlog::kOneSession); }
  // For a repair's write, which goes round this link. Returns what to call when the disk answers.
  std::function<void(bool ok)> note_raw_write();
  // Whether some write is waiting for its turn or its answer. Probes do not count, nor what has
  // been sent to `spared`.
  bool is_writing(Range spared = {0, 0}) const {
    return queued_writes_ > 0 || channel_.is_writing_outside(spared) || disk_.has_orphaned_writes();
  }
  // Writes that are still waiting for their turn fail instead.
  void drop_queued_writes();
  // Fails every request in flight, as soon as this host can send nothing more of it.
  void abort() { channel_.abort(); }

  // Probes the disk until it has drained since `time`. Few hosts may do so urgently at once.
  void drain_since(Time time, Lane lane = Lane::kBallot) { ask_for(Backlog::kAHosts, time, lane); }
  // The same for checks that any host may make. Each call replaces the last, so that they end as
  // soon as another's has passed.
  struct Wanted {
    std::array<Time, 4> since{kLongAgo, kLongAgo, kLongAgo, kLongAgo};  // By lane.

    // Returns whether that is more than was wanted.
    bool add(Time time, Lane lane);
    Time operator[](Lane lane) const { return since[static_cast<size_t>(lane)]; }
    bool operator==(const Wanted&) const = default;
  };
  void drain_for_the_fleet(const Wanted& wanted);
  bool drained_since(Time time) const { return drain(Backlog::kAHosts).check.drained_since(time); }

  // How long a small request may be expected to take: as it has of late, and now.
  Duration latency() const { return channel_.latency(); }
  Duration delay() const { return channel_.delay(); }
  Duration longest_wait() const { return channel_.longest_wait(); }
  Time last_answer() const { return channel_.last_answer(); }
  Time last_prompt_write() const { return channel_.last_prompt_write(); }
  IoQueue& queue() { return channel_.queue(); }
  const IoQueue& queue() const { return channel_.queue(); }
  // Why the disk is not answering, or nothing if it is.
  std::optional<std::string> trouble() const;
  // A disk that lies can hide a claim from a majority. So a ballot also uses each other disk that
  // keeps up, and waits this long for it. One that takes longer is passed over for a while.
  static constexpr Duration kLongestLag = 1500ms;
  bool keeps_up() const;
  void note_lag();
  // When a ballot's read last went without this disk.
  Time last_missed() const { return last_missed_; }
  void note_missed() { last_missed_ = scheduler_.now(); }
  // What fails on a disk that does answer, if anything.
  std::optional<Fault> fault() const { return channel_.fault(); }
  bool has_stray_writes() const { return !strays_.empty(); }
  bool has_stray_writes(Range range) const;
  // The same, or the kernel still has one that was aborted, whose drain check cannot yet begin.
  bool has_abandoned_writes(Range range) const {
    return has_stray_writes(range) || channel_.is_stuck_writing(range);
  }
  const Traffic& traffic() const { return channel_.traffic(); }

 private:
  // A write that failed, and may land until the disk has drained since.
  struct Stray {
    Range range;
    Time failed;
    Backlog backlog;
  };

  // The check for one backlog, and since when each lane wants it. Every round counts for all.
  struct Drain {
    DrainCheck check;
    Wanted wanted;
  };
  struct DueDrain {
    Backlog backlog;
    Lane lane;
    Time since;
  };

  struct Tally;

  void read_part(Range range, Lane lane, const std::shared_ptr<Tally>& tally);
  void send_write(const Extent& extent, Lane lane, std::function<void(bool)> done);
  void add_stray(Range range, Backlog backlog);
  bool is_slot(Range range) const;
  bool is_cache(Range range) const { return cluster_ && cluster_->layout.is_cache(range.first); }
  size_t free_slots() const;
  Lane lane_for_slots() const;

  void recognise(SectorNo sector, const Bytes& data);
  bool is_cleared() const { return !is_in_doubt() && gate_.is_open(); }
  void on_connection_change();
  Task<> keep_reading_label();
  bool needs_label() const;
  Task<bool> insist_on_label();
  Task<bool> ask_for_label();
  void mend_header(const Extent& headers);
  Label with_the_present_disks() const;
  Task<> tell_header_of_the_disks();
  void set_label(const Label& label);
  void update_session();

  Task<> keep_draining();
  Drain& drain(Backlog backlog) { return drains_[static_cast<size_t>(backlog)]; }
  const Drain& drain(Backlog backlog) const { return drains_[static_cast<size_t>(backlog)]; }
  void ask_for(Backlog backlog, Time time, Lane lane);
  std::optional<DueDrain> due_drain() const;
  size_t widest_round(DueDrain due) const;
  Task<size_t> await_room_for_a_round(DueDrain due);
  Task<bool> probe(size_t count, Lane lane);

  Scheduler& scheduler_;
  Disk& disk_;
  const size_t place_;
  Signal& changed_;
  Signal label_wanted_{scheduler_};
  WriteGate gate_{scheduler_, disk_, changed_, [this] { label_wanted_.notify(); }};
  Channel channel_;

  std::optional<Cluster> cluster_;
  Step step_;
  bool has_a_place_ = true;
  Label label_;
  bool demands_identity_ = false;
  Time label_read_ = kLongAgo;
  bool later_ = false;
  std::string label_error_;
  bool label_aborted_ = false;  // Then that error says nothing about the disk.
  std::set<SectorNo> garbled_;  // Each has raised its doubt.
  uint64_t doubts_ = 0;
  uint64_t doubts_settled_ = 0;
  uint64_t pinged_after_ = 0;
  uint64_t label_asked_after_ = 0;
  bool insists_ = false;
  uint32_t newest_copy_ = 0;
  uint32_t admitted_copy_ = 0;

  uint64_t session_ = 0;
  uint64_t sessions_ = 0;
  std::optional<uint64_t> used_device_;
  Time session_began_ = kNever;
  Time admitted_at_ = kLongAgo;
  std::optional<Time> heard_;
  Time returned_ = kLongAgo;
  Duration time_for_a_restore_{};
  Standing standing_{scheduler_, changed_};

  bool armed_ = false;
  bool header_is_bad_ = false;
  bool has_other_data_ = false;  // Though it has a header that this cluster has left behind.
  Time lags_until_ = kLongAgo;
  Time last_missed_ = kLongAgo;

  std::vector<Stray> strays_;
  const std::shared_ptr<size_t> raw_writes_ = std::make_shared<size_t>();
  size_t queued_writes_ = 0;
  uint64_t drops_ = 0;

  std::array<Drain, kBacklogs.size()> drains_;
  Wanted for_the_fleet_;
  Signal drain_asked_{scheduler_};

  Tasks tasks_;
};

}  // namespace tenure
