#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// A disk that a blind host has not read may be the only one to show that an epoch has been won. So
// that host claims no ID until it has read the disk, or a peer has posted what the disk holds, or
// the disk is down for this host and for every running peer.

// The disks that are not down for this host, however slow they are. Its pulses name them.
DiskSet heard_disks(const Disks& disks);

// When this host last began to read the survey and from which disks, and to read every ring.
struct LastReads {
  Time survey = kLongAgo;
  DiskSet surveyed;
  Time rings = kLongAgo;
};

// Returns once this host may claim an ID, which is at once if it is not blind.
Task<> await_unread_disks(Disks& disks, Roster& roster, LastReads last);

}  // namespace tenure
