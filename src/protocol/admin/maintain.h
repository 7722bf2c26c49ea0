#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/scheduler.h"
#include "protocol/chore.h"
#include "protocol/io/cluster_memory.h"
#include "protocol/layout/header.h"
#include "protocol/trust/head_start.h"

namespace tenure {

struct MaintenanceOptions {
  // What is unset stays as it is.
  std::optional<Timers> timers;  // But for its drain, which suits the arrays and not the hosts.
  bool keeps_renew = false;      // Those timers get the cluster's interval, if both are by intent.
  std::optional<Duration> drain;
  HostId most_ids = 0;        // With the spare ones, if the size changes: see FormatOptions::ids.
  bool asks_for_ids = false;  // Then those are taken even if it does not.
  std::optional<HostId> hosts;
  std::optional<bool> allows_no_wwid;
  std::optional<uint32_t> queue_bound;
  std::optional<uint32_t> will_sectors;
  // The operator's word that lost guests are to go from the list.
  bool forget_lost = false;
  // The operator's word that the disks are not all from a backup.
  bool keep_lost = false;
  // The operator's word that no disk is from a backup, though some are behind the rest.
  bool none_restored = false;
  // The operator's word that disks from before their repairs are no retired LUNs.
  bool restored = false;
  // The operator's word that this machine's date is right, though the disks are ahead of it.
  bool date_is_right = false;
  // The operator's word that blank disks in the list's free places are to be added to the cluster.
  bool add_disks = false;
  // Disks to leave out, which must be a minority. They need a repair afterwards.
  DiskSet without;
  // Stands for this machine's boot. Runs that share it are paused together, and queue together.
  uint32_t machine = 0;
  // The operator's word that any unfinished run on another machine has ended.
  bool take_over = false;
  ClusterMemory newest_seen = std::identity();
  LastRenewal last_renewal = never_renewed;
  std::function<void(const std::string&)> on_step = [](const std::string&) {};
  // Has the process killed after that long, even if it is suspended. Zero calls that off.
  std::function<void(Duration)> kill_after = [](Duration) {};
  GiveHeadStart give_head_start = [](ClusterId) {};
};

struct Maintained {
  Cluster cluster;
  bool upgraded = false;  // From an old disk format.
  size_t disks = 0;
  size_t disks_added = 0;
  HostId ids_given_up = 0;  // Spare ones, for which the disks no longer have room.
  size_t bad_sectors = 0;   // Among the doors and records that it replaced.
};

// Gives a cluster that has no live host a new revision, in which every host ID is free and every
// generation is higher. It takes a fence time, in which no host can join. Disks of old
// formats are upgraded.
//
// It needs no watchdog, and may be killed or frozen at any point. Running it again starts afresh
// from what each disk shows, but on another machine only with `take_over`.
Task<Chore<Maintained>> maintain(Scheduler& scheduler, std::vector<Disk*> disks,
                                 MaintenanceOptions options);

}  // namespace tenure
