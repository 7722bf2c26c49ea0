#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "lab/cluster/changes.h"
#include "lab/cluster/handovers.h"
#include "lab/cluster/host.h"

namespace tenure::lab {

// Real disks and hosts, on which a workload's events can be played.
class Cluster {
 public:
  struct Options {
    bool sync = false;                    // Whether the disks flush their files.
    std::set<judge::HostNumber> watched;  // The hosts that may be killed after a renewal.
    bool watch_all = false;
    // For a cluster of which this lab plays only a part.
    std::optional<Placement> placement;
    Handovers::SendAway send_away = [](const Order&) { return false; };
  };

  Cluster(Bench& bench, const judge::Cluster& description, Options options);

  // Starts and formats the disks, and boots the hosts. `joined` runs at time 0.
  void start(Done joined);
  void boot_hosts(Done joined);
  // `due` is the event's time on the lab's clock. `done` runs once a fault is in force, or a
  // request is on its way. The event must outlive the cluster.
  void apply(const judge::Event& event, Duration due, Done done);
  // Takes a step of a handover from another part of the cluster.
  void relay(Order order) { handovers_.relay(std::move(order)); }
  void shut_down(Done done);

  Arrays& arrays() { return arrays_; }
  // Null unless it is up.
  Host* host(judge::HostNumber number);
  size_t hosts_joined() const;
  nlohmann::ordered_json describe() const;

 private:
  using Numbers = std::vector<judge::HostNumber>;

  void await_joins(size_t seen, Duration seen_at, Done joined);
  void boot(Host::Options options);
  Numbers hosts_of(const judge::Event& event);
  std::vector<Host*> those_up(const judge::Event& event);
  void announce(const judge::Event& event);
  void request(const judge::Event& event, Duration due);
  void hand_over(const judge::Event& event, Duration due);
  void start_hosts(const judge::Event& event);
  void kill_hosts(const judge::Event& event, Done done);
  void kill_daemons(const judge::Event& event, Duration due);
  void upgrade(const judge::Event& event, Host& host);
  void freeze_hosts(const judge::Event& event, Duration due);
  void give_command(const judge::Event& event, judge::DiskNumber disk, Done done);
  void run_command(const judge::Event& event, judge::DiskNumber disk, Done done,
                   judge::HostNumber first = 0, bool vacated = false);

  Bench& bench_;
  std::deque<Done> votes_;  // The first is under way.
  const judge::Cluster& description_;
  Options options_;
  Arrays arrays_;
  std::vector<std::deque<Host>> boots_;  // Of each host. Only the last can be up.
  Handovers handovers_{bench_, [this](judge::HostNumber number) { return host(number); },
                       options_.send_away};
  Changes changes_{bench_, description_, arrays_, [this](judge::HostNumber n) { return host(n); }};
  std::chrono::seconds announced_second_{};
  size_t announced_ = 0;
  bool shut_down_ = false;
};

}  // namespace tenure::lab
