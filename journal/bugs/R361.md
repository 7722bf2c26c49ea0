# R361. An overload resets most hosts on narrow arrays with sectors of 4 KiB

- **Status:** fixed
- **Rank:** 4
- **Test:** `WideSectors.LetNoOverloadResetAHost` in `tools/sim/stories/wide_sectors_test.cc`
- **Found by:** a search for a reset that a tester saw once, on arrays of 300 ms with such sectors

## How it showed

Simulated arrays had the manual's 16 KiB/s for each host, and more acquires than they could serve. Up to 12 hosts of 12 were reset. With 128 KiB/s or more, none was.
The tester's script is lost, so its reset may have had another cause.

## Cause

A host's windows count sectors of 512 bytes. With wider ones, even the least windows put 24 s of a host's share ahead of its pulse.

## Fix

Once such a disk's delay has passed 3.3 s, its requests are cut to two sectors, which is the 8 KiB that the windows allow for a small request. That ends when it has not been crowded for 2 minutes.

| In six runs, on three kinds of queue | Resets of 12 hosts | Of 100 |
| --- | --- | --- |
| Before | 42 | 183 |
| Requests of 8 sectors | 18 | 13 |
| Of 4 | 4 | 2 |
| Of 2. Kept. | 0 | 2 |

Cutting them from a delay of 1.2 s cost three grants in four on arrays that lacked only IOPS. The resets that are left are [R362](R362.md).

## Cost

An overloaded array with such sectors that lacks only IOPS, and fails once a minute, gives up to a third fewer grants. Acquires stay slow for the 2 minutes too: with the rule forced on, `one-away` at 800 hosts failed over as soon, but its p99 afterwards was 10 s.
Disks with sectors of 512 bytes are not affected.
