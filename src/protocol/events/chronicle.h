#pragma once

#include <deque>
#include <map>

#include "protocol/core/membership.h"
#include "protocol/events/event_page.h"

namespace tenure::events {

// Adds this host's events to the log of its ID. It writes to each disk in the background, in the
// lane that gives way to all others, and only while the host may write.
class Chronicle {
 public:
  Chronicle(Disks& disks, std::string own_name) : disks_(disks), own_name_(std::move(own_name)) {}

  // Fills in `by` and `time`. Events wait in memory until the log is open.
  void record(Event event);
  void record_verdict(const Roster& roster, HostId id);
  // Carries on the log that the ID's earlier holders have left.
  void open(const Membership& member, const Roster& roster);
  // Returns once each disk that keeps up has every event so far, or at the deadline.
  Task<bool> await_saved(Time deadline);
  // Gives a new disk the logs that have no holder to do so.
  void copy_idle_logs_to(size_t place, const Roster& roster);

 private:
  struct Log {
    HostId id = 0;
    EventPage head;
    std::map<uint64_t, Extent> ring;  // By number, those of its full pages that are at hand.
  };
  struct Burst {
    Time began = kLongAgo;
    size_t verdicts = 0;
  };

  Task<> count_verdicts();
  Task<> load();
  void append(const Event& event);
  Task<> keep_up(size_t place);
  Task<std::optional<uint64_t>> take_in_forgotten(size_t place, EventPage head);
  Task<> keep_idle_logs_up(size_t place, const Roster& roster);
  Task<> copy_logs(size_t place, const Roster& roster);
  Task<Reading> read(Range range);
  Task<> fetch_ring(Log& log, DiskSet ignored = {});
  Task<bool> write(Log& log, uint64_t first_page, size_t place);

  Disks& disks_;
  const std::string own_name_;
  const Membership* member_ = nullptr;
  std::deque<Event> waiting_;
  std::deque<uint64_t> recent_keys_;
  Burst burst_;
  size_t uncounted_verdicts_ = 0;
  std::optional<Log> log_;
  uint64_t appended_ = 0;
  std::array<uint64_t, kMaxDisks> saved_{};  // How many of those each disk has.
  Tasks tasks_;
};

}  // namespace tenure::events
