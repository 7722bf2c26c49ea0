# V16. A crash of tenured that lasts seconds kills guests

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_call_that_would_cost_the_guest_waits_for_the_daemon` in `tests/test_libvirt_guards.py`; `test_a_reboot_does_not_kill_a_guest_while_the_daemon_restarts`, `test_a_guest_survives_post_copy_while_a_daemon_restarts`, `test_a_guest_that_arrives_paused_resumes_though_its_sources_daemon_restarted` in `tests/libvirt/restart_stories.py`
- **Found by:** the history does not say

## How it showed

A reboot, or the switch of a migration, while the daemon was down for 3 s killed the guest or left it paused. The four reproducers and the quick test failed without the fix.

## Cause

A call failed at once if nobody listened, and libvirt asks only once.

## Fix

The library waits up to 30 s for the daemon if the guest runs, arrives or leaves. The hook of a guest that arrives paused tries again.

## Cost

Those calls block their guest for that long if the daemon stays down.
