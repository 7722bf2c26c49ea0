# S600. A grant that is never used lets a stray writer into a protected device

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_crash_as_the_flag_goes_frees_no_lease_under_a_stray`, `test_nor_does_a_grant_that_its_caller_has_given_up_on` in `tests/test_protected_devices.py`
- **Found by:** a tester's random crashes of the daemon

## How it showed

A process with no lease had a protected device open, and its writes failed. Its host was granted the device, and the daemon was killed as the flag went. Another host then got the lease, and the process wrote on.

## Cause

The flag went as the grant was made, but the notebook was committed only with the answer. So the successor knew of no grant, and freed the lease with no wait for openers. The flag did not come back, since none is set under a writer.

A grant that its caller had given up on was freed in the same way, with no crash. By reading, so was a guest's, if its start failed on another lease's offer.

## Fix

On a host that protects any device, the notebook is committed before a flag goes. A grant that was never used ends there like any other, once nobody has its device open.
The guest's case has no test of its own.

## Cost

One more commit for each such grant. A guest's start that fails halfway now drains the devices that it had won.
