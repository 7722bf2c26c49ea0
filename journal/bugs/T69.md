# T69. A restart during a split makes the host with the real disks disown them

- **Status:** fixed
- **Rank:** 1
- **Test:** `EvenSplit.ARestartOfThePeerDoesNotClearTheStray`, `EvenSplit.ARestartedPeerGoesOnOnceTheStrayIsSwitchedOff` in `tools/sim/stories/deserted_disks_test.cc`
- **Found by:** tests of the fixes

## How it showed

One of two hosts was shown snapshots of two disks, and the other's daemon was reloaded. That host then granted nothing for good, and the stray called its snapshots `ok` and granted.
With its third disk lost too, there were two writers. No release has this bug.

## Cause

The fix for [T50](T50.md) noted the disks that a daemon only suspected as if it had disowned them. Its successor said so in its pulses, and the stray believed it.

## Fix

The two are noted apart. An inherited suspicion only limits which renewals count. It ends once the new daemon has compared the pulses on every disk for itself, or has seen most hosts renew on that disk.

## Cost

None.

## A fault in the fix

A resumed daemon asked which disks had its newest pulse before it had sent one, and read an empty value. Five stories aborted under the sanitizers. No disk has it then.
