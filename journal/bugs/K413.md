# K413. A reboot hangs once `tenure-ha` has started a guest that is not libvirt's

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_only_a_shutdown_ends_the_guests_that_tenure_ha_started_here`, `test_one_that_does_not_end_is_killed` in `tests/test_shutdowns.py`
- **Found by:** a tester who compared the code with what it assumes of other programs, and wrote none of it

## How it showed

The stop of `tenured` waited for the guest's lease, and nothing stopped the guest. systemd forces such a reboot after 30 minutes.

## Cause

The guest is left in the cgroup of `tenure-ha`, whose unit must spare it at a restart.

## Fix

In a shutdown, `stop-daemon` signals this host's holders that have `TENURE_RESCUE` in their environment, and kills them after its limit. Signalling every holder would cut short other units' own slow stops.

## Cost

A shutdown that waits for a lease reads one whole status.
