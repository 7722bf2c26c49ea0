#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// A host that is blind must not win an ID that a disk which it has not read shows as taken:
//
//     H wins epoch 5 of an ID on A and B.
//     B is restored.
//     J trusts B blind, finds the door open on B and C, and wins epoch 5 too.
//
// So J claims no ID until it has read A, or a peer has posted what A holds, or A is down for J and
// for every running peer. For that last case, see StrayRecords.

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
