# T640. Unreleased fixes changed format 3 without changing its number

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_no_guest_and_no_generation_is_lost` in `tests/test_released_disks.py`
- **Found by:** a tester of the operator's tools and, as T604, one of the core. Neither wrote any of the code.

## How it showed

A host of a cluster that release 0.4.0 had formatted was reloaded into `b73a18fb`. Thirty seconds later it was granted a lease that another host held. Generations became garbage, and dead hosts' guests left the list.

## Cause

That work began before 0.4.0 was released, when the format could still change. [I1](I1.md)'s dates made each notice longer, which moved all that lies behind the notices. Another fix put a field in the middle of a will's items. No test read disks of format 3 that older programs had written.

## Fix

The will's field is now last, and optional. The dates are gone. `tests/format3` keeps disks that 0.4.0 wrote.

| Other ways to keep the dates | Why not |
| --- | --- |
| A format 4 | It stops every guest, and moves the wills, for a case that needs every disk to be restored. |
| One date for each sector of notices, in its 13 spare bytes | The next verdict on any of 19 IDs would void it, and a restore brings many. |
| Five bits for each notice, as a power of two above its `highest` | Rounded up, it misses hosts that were idle. Rounded down, it makes strays with no assumption broken. |

## Cost

I1 has another fix, with another cost. [I3](I3.md) needed another too.
