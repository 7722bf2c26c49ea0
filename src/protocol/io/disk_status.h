#pragma once

// Puts the state of the disks into words, for the status and for refusals.

#include <optional>
#include <string>

#include "protocol/api.h"
#include "protocol/io/disks.h"

namespace tenure {

// The detail of a place that the cluster does not have.
inline constexpr std::string_view kNoSuchDisk = "the cluster has no such disk";

DiskStatus status_of(const Disks& disks, size_t place);
// For a disk in Membership::draining.
std::string describe_own_drain(const Disks& disks);
// Why a majority cannot be used now, or nothing if it can.
std::optional<std::string> trouble_with(const Disks& disks);
// Why a renewal may have missed a majority, which can be a fault that has only just ended.
std::optional<std::string> blame_for_expiry(const Disks& disks);

// To end a refusal: how long until this host may vote, if that takes only time.
std::string describe_wait_for_trust(const Disks& disks);

}  // namespace tenure
