#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "lab/cluster/array.h"
#include "protocol/types.h"

namespace tenure::lab {

// Where a cluster's disks serve.
struct Placement {
  std::vector<Array::Endpoint> endpoints;  // Of each disk.
  std::vector<judge::DiskNumber> here;     // Those that this lab plays.

  static Placement all_here(uint32_t disks);
};

// The cluster's disks, and the events that act on them. Each `done` runs once its event is in
// force.
class Arrays {
 public:
  Arrays(Bench& bench, const judge::Cluster& cluster, const Placement& placement, bool sync);

  // Starts those that are here.
  void set_up(judge::DiskState contents, Done done);
  void format(Done done);
  void shut_down(Done done);

  // Without the spare ones.
  auto each() const { return std::views::take(arrays_, cluster_.disks); }
  // For the command that moves to it: a spare disk, or another's LUN that is not in use.
  std::string next_address(judge::DiskNumber disk) const;
  void note_replaced(judge::DiskNumber disk) { on_second_lun_.flip(disk); }

  // A cut of `hosts`, a stall or a slow spell, which is lifted at `until`.
  void impose(const judge::Event& event, const std::vector<judge::HostNumber>& hosts,
              Duration until, Done done);
  // A snapshot, a kill, a start or a corruption.
  void change(const judge::Event& event, Done done);
  // Those take time, and happen one after another. `step` joins their queue, and calls its
  // argument to let the next one go.
  void in_turn(std::function<void(Done)> step);

  void abort_connections(judge::HostNumber host, Done done);

 private:
  Command format_command() const;
  uint64_t array_bytes() const { return cluster_.spare_luns ? 2 * bytes_ : bytes_; }
  void next_turn();
  void kill(const judge::Event& event, Done done);
  void start(const judge::Event& event, Done done);
  void corrupt(const judge::Event& event, Done done);
  std::vector<judge::DiskNumber> those_that(const judge::Event& event,
                                            const std::function<bool(const Array&)>& qualify);
  judge::Outage outage_of(std::vector<judge::DiskNumber> disks) const;

  Bench& bench_;
  const judge::Cluster& cluster_;
  std::deque<Array> arrays_;
  std::vector<judge::DiskNumber> here_;
  uint64_t bytes_ = 0;  // Of one LUN.
  DiskSet on_second_lun_;
  std::deque<std::function<void(Done)>> turns_;
  std::map<judge::DiskNumber, const judge::Event*> killed_by_;
  bool shut_down_ = false;
};

}  // namespace tenure::lab
