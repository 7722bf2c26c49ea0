#pragma once

// Which cluster the listed disks belong to, by their labels, and whether they are listed rightly.

#include <optional>
#include <string>
#include <string_view>

#include "protocol/io/cluster_memory.h"
#include "protocol/io/disks.h"

namespace tenure {

inline constexpr std::string_view kClosedForMaintenance =
    "the cluster is closed for maintenance. If `tenure maintain` is not running, run it again";

// Whether that place is known to be at another address than this host has for it.
using HasMoved = std::function<bool(size_t place)>;

// Learns the cluster from a majority of labels, and has the disks expect it. It fails if they are
// listed wrongly or are older than this machine remembers, and waits while the cluster is closed
// for maintenance.
Task<Result<>> identify(
    Disks& disks, ClusterMemory newest_seen = std::identity(),
    LastRenewal last_renewal = never_renewed, HasMoved has_moved = [](size_t) { return false; });
// For a host that is about to join: fails if a cluster of an older list may be running.
Result<> check_no_smaller_cluster(const Disks& disks);
// Fails if what this machine has noted shows the disk to be from a backup.
Result<> check_against_memory(const Label& label, const Cluster& newest, Generation renewed);
bool awaits_maintenance(const Disks& disks);
// Fails if a disk has since shown that the others are from before a maintenance.
Result<> check_revision(const Disks& disks);
// Why that disk is not the cluster's for its place, as in "is not formatted".
std::optional<std::string> misfit(const Disks& disks, size_t place, const Cluster& cluster);
// Some such reasons.
std::string missed_upgrade(size_t place);
std::string was_replaced(size_t place);
std::string was_copied(const Label& label);
std::string lacks_identity(const Label& label, std::string_view lun);

}  // namespace tenure
