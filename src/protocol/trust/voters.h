#pragma once

#include <map>

#include "protocol/roster/roster.h"
#include "protocol/trust/rises.h"

namespace tenure {

// Finds a peer that votes, by a pulse that it has sent since the first look.
class Voters {
 public:
  static constexpr HostId kMostIdsOfASmallFleet = 256;

  Voters(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // Reads a few hosts' pulses from every disk: those of the first IDs, or else others by turns.
  // If some have proved to vote, returns the disks that they all have yet to drain.
  Task<std::optional<DiskSet>> look(bool at_the_first);
  // Later looks take in the host that the marks name, which may have joined since any audit.
  Task<> find_the_pioneer();
  // Names a running peer there, if that host and most others that were looked at are silent.
  void name_a_survivor();

  static bool is_first(const Roster& roster, HostId id);
  // As a fleet boots, each host knows of only a few of the others.
  bool are_many() const { return roster_.are_many() || roster_.size() > kMostIdsOfASmallFleet; }

 private:
  void choose_hosts(bool the_first);
  std::optional<HostId> likeliest_voter();
  std::optional<Pulse> new_pulse(const Reading& reading, HostId id, size_t place);

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::vector<HostId> watched_;
  std::vector<HostId> pioneers_;
  const Time began_ = scheduler_.now();
  bool has_named_one_ = false;
  Time turn_ends_ = kLongAgo;
  size_t turns_ = 0;
  int looks_left_ = 0;
  bool has_looked_round_ = false;
  Generation newest_tried_ = 0;
  std::map<std::pair<HostId, size_t>, Rises> rises_;  // By ID and disk.
};

}  // namespace tenure
