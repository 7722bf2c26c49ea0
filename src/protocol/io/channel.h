#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/scheduler.h"
#include "protocol/disk.h"
#include "protocol/io/failed_reads.h"
#include "protocol/io/failed_writes.h"
#include "protocol/io/io_queue.h"
#include "protocol/io/ranges.h"
#include "protocol/io/traffic.h"
#include "protocol/io/write_gate.h"
#include "protocol/layout/header.h"

namespace tenure {

// The requests that this host has in flight on one disk. It times them, remembers what has failed,
// and gives up on those whose answers are lost, so that every callback runs in the end.
class Channel {
 public:
  // `changed` is notified whenever trouble starts or ends.
  Channel(Scheduler& scheduler, Disk& disk, WriteGate& gate, Signal& changed);

  // These send at once: the caller has had its turn in the queue, and for a write has passed the
  // gate. A read goes round unreadable sectors, unless it has no others.
  void read(Range range, Lane lane, std::function<void(Result<Buffer>)> done);
  void write(const Extent& extent, Lane lane, std::function<void(bool)> done);
  // Fails every request in flight, as soon as this host can send nothing more of it.
  void abort();
  IoQueue& queue() { return queue_; }
  const IoQueue& queue() const { return queue_; }
  // It writes probes of its own only while the disk is known to be ours.
  void allow_probes(bool allowed) { may_probe_ = allowed; }
  // Nothing is given up without proof before this has passed.
  void set_longest_stall(Duration stall) { longest_stall_ = stall; }
  // Nothing depends on those sectors, so a request that fails there is no fault of the disk.
  void set_expendable(Range range) { expendable_ = range; }

  size_t requests_in_flight() const { return in_flight_.size(); }
  uint64_t requests_sent() const { return requests_; }
  bool answered_after(uint64_t request) const { return newest_answered_ > request; }
  // Whether it was aborted for the sake of a write that failed, on a disk that still serves reads.
  bool aborted_for_an_error(uint64_t request) const {
    return request <= doomed_up_to_ && given_up_ == kNever && !failed_reads_.fault();
  }
  // Has `changed` notified once answered_after(requests_sent()).
  void listen() { listened_after_ = requests_; }

  // Whether a write to any of those sectors is in flight. Probes do not count.
  bool is_writing(Range range) const;
  // Whether such a write has been aborted, and the kernel has yet to give it back.
  bool is_stuck_writing(Range range) const;
  bool is_writing_outside(Range range) const {
    return is_writing(Range::between(0, range.first)) ||
           is_writing({range.end(), std::numeric_limits<uint32_t>::max()});
  }

  Duration latency() const { return latency_; }
  Duration delay() const;
  // For how long the oldest request has waited, but for any time that this host was frozen.
  Duration longest_wait() const;
  // For how long requests have gone unanswered, with no answer to any other.
  Duration silence() const;
  Time last_answer() const { return last_answer_; }
  // When the newest request that has been answered was sent. A host that was frozen reads answers
  // long after the disk gave them.
  Time last_heard() const { return last_heard_; }
  Time last_prompt_write() const { return last_prompt_write_; }
  // What has failed and has not worked since, or has failed again and again of late.
  std::optional<Fault> fault() const;
  bool is_unreadable(Range range) const { return failed_reads_.is_unreadable(range); }
  const Traffic& traffic() const { return traffic_; }
  void note_disconnection();

 private:
  struct Request {
    Range range;
    Lane lane;
    bool write;
    Time sent;
    Time overdue;
    Duration latency_then;
  };
  using Requests = std::map<uint64_t, Request>;

  void send_read(Range range, Lane lane, std::function<void(Result<Buffer>)> done);
  uint64_t begin(Range range, Lane lane, bool write);
  void end(uint64_t number, const std::string* error);
  bool shows_the_delay(const Request& request);
  void note_success(uint64_t number, const Request& request);
  void note_failure(const Request& request, const std::string& error);
  std::optional<Fault> present_fault() const;
  std::optional<Fault> hung_writes() const;

  Task<> keep_finding_losses();
  Requests::const_iterator first_overdue() const;
  Duration awake_since(Time time) const;
  Task<> await_proof_of_loss(uint64_t number);
  Task<bool> overtake(bool write, Time deadline);
  Task<> keep_testing_writes();
  Task<bool> await_gate(Time deadline);
  void send_small(bool write, std::function<void(bool)> done);

  Scheduler& scheduler_;
  Disk& disk_;
  WriteGate& gate_;
  Signal& changed_;
  IoQueue queue_{scheduler_};
  bool may_probe_ = false;
  Duration longest_stall_{};
  Range expendable_{0, 0};

  Requests in_flight_;
  uint64_t requests_ = 0;
  uint64_t newest_answered_ = 0;
  uint64_t listened_after_ = 0;
  uint64_t doomed_up_to_ = 0;  // Requests up to this number were in flight at an abort.
  Duration latency_{};
  Time given_up_ = kNever;  // When a lost request was sent, if nothing has been answered since.
  Time write_given_up_ = kNever;  // The same for writes.
  Time last_answer_ = kLongAgo;
  Time last_heard_ = kLongAgo;
  Time last_write_answer_ = kLongAgo;
  Time pulse_timed_ = kLongAgo;
  Time last_prompt_write_ = scheduler_.now();
  Traffic traffic_;

  FailedReads failed_reads_;
  FailedWrites failed_writes_;
  // How often trouble has begun, with no long calm between.
  int bouts_ = 0;
  Time last_failure_ = kLongAgo;
  std::string last_error_;

  Time next_look_ = kNever;
  Signal activity_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
