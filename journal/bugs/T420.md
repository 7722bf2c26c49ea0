# T420. A daemon that restarts onto new snapshots misses the first leave to pass over a far disk

- **Status:** open
- **Rank:** 2
- **Test:** `FirstLeave.HidesNoGrantOfADaemonThatRestartsOntoYoungSnapshots` in `tools/sim/open_bugs/first_leaves_test.cc`
- **Found by:** a second reader of [X20](X20.md)'s fix
- **Known issue:** With `--allow-no-wwid`, a lease can be granted twice if a daemon restarts onto new snapshots of two disks within seconds of the third becoming slow. Map no snapshot of Tenure's LUNs to a host.

## How it showed

It is X20's story, with a restart of the daemon as it is shown the snapshots. Both hosts were granted the lease in 3 runs of 20.

## Cause

A daemon holds its claims beside a far disk after a reconnection. On its first connections it does so only if the marks tell of a survey.

## Options

Unlike [G6b](G6b.md), the host has a true disk that answers. It could hold its claims on first connections too. But its first few answers often make a disk look far, so many restarts would take 5 s longer.
