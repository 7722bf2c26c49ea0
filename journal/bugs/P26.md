# P26. A failover is some seconds late if the dead host lacked one array and another is very slow

- **Status:** open
- **Rank:** 4
- **Test:** `SlowSecondPaths.DelayNoImageOnAnotherArray` in `tools/sim/open_bugs/slow_second_paths_test.cc`
- **Found by:** a check of the promises
- **Known issue:** If a host that has lost its path to one array dies while a second takes seconds over each request, its images on the third move a few seconds late.

## How it showed

On real processes, with the second array at 3 s, the leases moved after 43.9 s, where 39 s is promised. Release 0.3.0 took 48.5 s, and promised 47 s.

## Cause

Not traced. A verdict hears every disk that answers, and probably waits for the slow one in more than one read.
