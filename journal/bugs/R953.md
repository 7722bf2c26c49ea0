# R953. The seeds do not restart daemons that a refused maintenance has turned away

- **Status:** fixed
- **Rank:** 5
- **Test:** `Overhaul::start_hosts` in `tools/sim/seed/overhaul.cc`
- **Found by:** seed 1353 on LUNs, at `84197790`

## How it showed

"No progress after maintenance". The seed passed again once an unrelated change was undone.

## Cause

A frozen run woke just as the hosts started, and closed the disks. One host had joined, so the run was refused, and opened them again. The other two daemons had exited meanwhile, and said to start them again, which their unit does. The simulator did that only after a run that succeeded.

## Fix

It does so once the frozen run has ended, either way. With that change alone, the seed passes at `84197790`.

## Cost

None. The product is unchanged.
