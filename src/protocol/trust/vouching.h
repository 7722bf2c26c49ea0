#pragma once

#include <map>

#include "protocol/roster/roster.h"

namespace tenure {

// Lets one host's audit of a disk serve for the others.
//
// A host *vouches* for a disk in its pulses there, once nothing that the disk may have lost is
// needed any more. It stops when that connection breaks, as it would if the disk lost writes again.
// But the pulses that it has written stay, so an old one proves nothing:
//
//     V audits B, and vouches in a pulse.
//     B is restored to just after that pulse, and loses H's claim.
//     O connects to B, and reads that pulse.
//
// So O believes only a pulse that was sent after its own connection began. V's connection was then
// still alive, and any later loss breaks O's too.

// What a disk must show of one ID: a closed door, and a record at least so new.
struct Trace {
  Epoch door = 0;
  Epoch epoch = 0;
  Generation highest = 0;
};
using Traces = std::map<HostId, Trace>;

// Of the disks in the reading, those that show the door, and those that show the record.
DiskSet doors_showing(const Reading& reading, const Layout& layout, HostId id, const Trace& trace);
DiskSet records_showing(const Reading& reading, const Layout& layout, HostId id,
                        const Trace& trace);

// Returns once each trace is on a majority. From `excused_from`, when the board has stood in for
// them long enough, it waits only for the records of hosts that have no verdict.
Task<> await_on_majority(Disks& disks, Roster& roster, Traces traces, Time excused_from,
                         Lane lane = Lane::kHint);

// Whether a majority shows every notice that this host knows of. It writes those that are lacking.
Task<bool> has_posted_all(Disks& disks, Roster& roster, Lane lane);

// Both of those.
Task<> await_soundness(Disks& disks, Roster& roster, Traces traces, Time excused_from);

// Returns once a host whose connection to that disk outlasted the start of this call has vouched
// for it, and says whether fully. No less will do for a disk that is trusted blind already. Cancel
// it if the session ends.
Task<bool> await_voucher(Disks& disks, Roster& roster, size_t place);

// The same for a host whose connection had also lasted a fence time.
Task<> await_a_settled_peer(Disks& disks, Roster& roster, size_t place);

// While a disk is away, the word on the others would be lost if every daemon reloaded at once. So
// the first host in rank waits until a peer vouches anew, and the others while it does not vouch.
// This only saves time, and soon gives up.
Task<> await_turn_to_reload(Disks& disks, Roster& roster, HostId own_id);

}  // namespace tenure
