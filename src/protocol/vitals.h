#pragma once

// What a node can say of itself without reading the disks. It is for logs and metrics only.

#include <optional>
#include <vector>

#include "protocol/api.h"
#include "protocol/io/traffic.h"
#include "protocol/layout/header.h"
#include "protocol/renewal.h"
#include "protocol/requests/lease_state.h"

namespace tenure {

// The leases that this host has, or is giving up.
struct LeaseCensus {
  std::array<size_t, kLeaseStates> in_state{};
  Duration longest_kept{};  // Of those whose holders have ended.
};

struct Vitals {
  struct Disk {
    DiskStatus status;
    Duration delay{};       // How long a small request may be expected to take.
    bool writable = false;  // False while a failed write may still land.
    Traffic traffic;
    uint32_t copy = 0;  // As in its label.
    // The last pulse that it acknowledged, unless it is unshared, replaced or gone, and its copy.
    uint64_t pulse = 0;
    uint32_t pulse_copy = 0;
    Time settles = kLongAgo;  // See Disks::settled.
  };

  std::optional<Cluster> cluster;  // Unset until a majority of disks has answered once.
  Timers timers{};                 // With that. They have this host's own span.
  std::vector<Disk> disks;
  DiskSet places;  // The entries of `disks` that count.
  Step step;
  // The date of the last renewal that a majority acknowledged. Unset until the host has joined.
  std::optional<Time> renewed;
  Generation clock = 0;         // The generation clock, with that.
  bool found_dead = false;      // It has read another host's verdict on itself.
  bool obeys_an_order = false;  // To be reset.
  bool on_probation = false;    // It has joined, but casts no ballot yet.
  bool regains_slots = false;   // See Pulses::is_regaining_slots.
  HostId id = 0;
  Epoch epoch = 0;
  size_t entries = 0;                       // How much of its room for leases this host is using.
  size_t most_entries = kMaxLeasesPerHost;  // See Ledger::capacity.
  uint64_t verdicts = 0;                    // How many hosts this one has found dead.
  std::vector<HostStatus> succeeded;        // See Roster::succeeded_hosts.
  LeaseCensus leases;
};

}  // namespace tenure
