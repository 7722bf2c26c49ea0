# W6. A crashed daemon is not restarted while another unit stops

- **Status:** fixed
- **Rank:** 4
- **Test:** `crash_while_another_unit_stops`, `crash_during_a_stop`, `crash_during_a_reboot` in `tools/qemu/crashes.py`
- **Found by:** the history does not say

## How it showed

A unit with `After=tenured.service` took a minute to stop, and the daemon was killed meanwhile. Its restart job waited,
and the host was reset. The first story failed so without the fix.

## Cause

`Restart=` queues an ordinary job, which waits for the units that are ordered with it. With a stop of its own queued,
the unit is not restarted at all.

## Fix

The unit's `ExecStopPost`, `revive-daemon`, acts if the daemon failed while the feeder is armed. It queues a restart
that ignores ordering. If a stop or a shutdown is queued, it runs the daemon itself, and asks it to leave until it does.

A supervisor inside the unit was rejected: the unit's main process would no longer be the daemon, which the manual and
operators' scripts rely on.

## Cost

While the watchdog is armed, a longer `RestartSec` has no effect, and units with `Requires=tenured.service` are not
restarted with it. The daemon that is run during a stop gets no options from a changed `ExecStart`.
