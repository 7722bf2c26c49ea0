#pragma once

// A device that `protected_devices` lists has Linux's read-only flag unless it has a Permit.
//
// udev, the daemon and libvirt's hook all change flags, and any of them can die or be slow. So none
// says what a flag should be. Each changes the notes, and then *settles* the device: it takes the
// family's lock, and makes the flags agree with the notes as they are by then. A late step is
// harmless:
//
//   udev:   locks, finds no permit, and stalls.
//   daemon: adds the permit for a grant, and waits for the lock.
//   udev:   sets the flag, and unlocks.
//   daemon: clears the flag, and only then answers the grant.

#include "protect/family.h"
#include "protect/notes.h"

namespace tenure::protect {

// Returns whether the family is protected. It blocks if the device has stalled.
Result<bool> settle(const Family& family, const Rules& rules, const Notes& notes);

// Only the part of that which clears flags for the family's permits. It reads nothing from the
// device, and also mends a multipath map that was loaded read-only.
Result<> open_up(const Family& family, const Notes& notes);

}  // namespace tenure::protect
