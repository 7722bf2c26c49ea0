# S1. A host starts on disks that were all restored, under a running holder, to when no host ran

- **Status:** fixed
- **Rank:** 2
- **Test:** `OldCopies.AHolderThatNoCopyShowsKeepsItsLease`, `HeadStarts.ServeOneHostThoughTheDisksGoBackToTheirFormat`, `HeadStarts.EndOnceAnotherHostMayHaveJoined` in `tools/sim/stories/first_hosts_test.cc`; `test_disks_that_go_back_to_their_format_give_no_second_holder` in `tests/test_first_hosts.py`
- **Found by:** the fix of K6

## How it showed

In the simulator, the disks are restored to how `tenure format` left them. A rival starts before the holder has reconnected, joins, and is granted its lease. This breaks the Minority assumption.

## Cause

The rival reads what it would in a cluster that has just been formatted, where the manual had it join within 5 s. The brief expects a slow join, so nothing forces that.

## Fix

A host claims no ID until a peer that votes has renewed twice, or a fence time has passed, whatever the disks show. [The first join](../the-first-join.md) has the design.

One case remains: copies from before the timers grew ([T800](T800.md)). A host of release 0.4 is kept off a new format ([T801](T801.md)).

A host that took an offer and died still leaves no trace if every disk loses that. No wait helps there, as in [H19](H19.md).

## Cost

A join beside a running peer takes up to two renewals, which its first grant took before. A host with no running peer takes 38 s, even after a clean stop. Only the first to start on the machine that has just formatted or maintained the disks is spared that.
