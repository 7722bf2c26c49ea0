# T424. A host that starts just after every other has died grants nothing for a fence time

- **Status:** open
- **Rank:** 4
- **Test:** `LoneNewcomer.IsGrantedALongDeadHoldersLeaseAtOnce` in `tools/sim/open_bugs/lone_newcomers_test.cc`
- **Found by:** a second reading of [Q1](Q1.md)'s fix
- **Known issue:** If every host has died, no lease is granted for 59 s after the first one boots, even a new name. Ask with a longer wait.

**This is a regression,** and the price of Q1's fix, as [U20](U20.md) is of K6's.

## How it showed

The test is `Verdicts.ANewcomerNeitherShowsNorWaitsForALongDeadHolder` as it passed before probation. Promises A1 and F8 want a grant at the first attempt.

The sweep of crossed faults met it in run 115, and now excuses it. In run 134 a probation of 2 s lets a request meet U20.

## Cause

The disks show a host that seems to run, and is silent. The newcomer reads the same from restored copies while that host is cut off, and may hold any lease. So it can keep those promises or close Q1's first case, but not both.

If every host restarts while an array is down, the last joins after 41 to 42 s, where promise A2 allows 38.

Safety forces this wait of one fence time. A request that can wait so long is held, and any other is told how long is left: see `tools/sim/stories/forced_waits_test.cc`.
