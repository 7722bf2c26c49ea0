# K406. `can-stop` says yes beside a slow array, and every host is reset

- **Status:** fixed
- **Rank:** 3
- **Test:** `DiskLoss.IsNotHarmlessBesideADiskThatIsTooSlowForTheTimers` in `src/cli/status/status_view_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

With the `quick` timers, array 0 took 2.5 s. `can-stop 1` agreed, and all three hosts were reset once it stopped.

## Cause

It looked only at each disk's state, which is `ok` up to 3 s.

## Fix

A disk that is slower than the manual allows for the timers counts as unfit, and the command says that the outcome is unknown. [R503](R503.md) extends that to other hosts' paths.

## Cost

A spike can give a needless no.
