# T801. A host of release 0.4 joins during the head start

- **Status:** open
- **Rank:** 2
- **Test:** `OlderCopies.HideNoHostThatIgnoredTheHeadStart` in `tools/sim/open_bugs/first_hosts_test.cc`
- **Found by:** a tester of the fix of [S1](S1.md), who wrote none of the code
- **Known issue:** If a host of release 0.4 joins a new cluster, and every disk is restored within a fence time of the format, the first upgraded host can be granted its lease. Upgrade every host before you format or maintain.

## How it showed

An old daemon joined at once, and left [the head start](../the-first-join.md) unused. Every disk then went back to its format, which breaks the Minority assumption.

## Cause

The head start rests on every other host's waiting a fence time. One that does not wait has S1 itself, too.

## Fix

None was tried. Dropping the head start would close it, and so would a feature level that keeps old hosts out.

## Cost

None.
