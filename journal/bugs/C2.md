# C2. A test's disk could lose its port to another test

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_black_box_disk_keeps_its_port_while_it_is_down` in `tests/test_rig.py`
- **Found by:** a run of the tests beside other load

## How it showed

A client once wrote to another stand-in, which had taken the port of its own. That this was the black-box check's disk is inferred: no other rig restarts a disk on a port that it has let go.

## Cause

While the check had a disk down, its port was free. The disk waited up to 75 s to get it back, and meanwhile its hosts talked to whoever had it.
`test_restart_routes.py` also chose a free port, and let it go before nbdkit bound it.

## Fix

Both keep the port bound, as the lab does. The wait is gone.

## Cost

None.
