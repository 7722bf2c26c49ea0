# H60. A daemon that resumes on two narrow disks can be reset

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_daemon_that_resumes_on_two_narrow_disks_is_not_reset` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** While one disk is blank and the other two are narrow or slow, a host whose daemon crashes can, very rarely, be reset. Repair the blank disk promptly.

## How it showed

Seed 71016965, the only failure among 40,000 from 71000000. It fails at `3f382e2` too. The expiry was 11.5 s. One disk was blank, the other two had 60 IOPS, and one of those took 0.6 s for a request.
A daemon was killed twice in 0.2 s, and resumed. Its host expired 10 s later.

## Cause

Not traced. To the end, the daemon said that it had not yet compared the disks. It may be of the same kind as [N6](N6.md).

## Fix

None has been tried.

## Cost

None.
