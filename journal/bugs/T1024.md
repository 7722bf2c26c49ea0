# T1024. A dump or a live snapshot that ends while the daemon restarts leaves its guest paused

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_call_that_would_cost_the_guest_waits_for_the_daemon` in `tests/test_libvirt_guards.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, with `tenured` away for 5 s. `virsh` succeeded, and the guest stayed paused.

## Cause

libvirt's resume after those jobs did not wait for the daemon, and libvirt only logs its failure.

## Fix

It waits, as after a migration or a save.

## Cost

Such a command takes 30 s longer if the daemon stays away.
