# K4. An undefine or a refused create deletes a running guest's TPM state

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_tpms_state_goes_only_with_its_guests_lease`, `test_so_does_any_shared_file_that_a_guests_job_removes` in `tests/test_libvirt_writes.py`; `test_so_does_its_tpms_state` in `tests/libvirt/write_stories.py`
- **Found by:** a reading of swtpm's issues

## How it showed

The hosts shared `/var/lib/libvirt/swtpm`, and the guest ran on beta. `virsh undefine` on alpha emptied its folder. So did a `virsh create` that Tenure had refused.

## Cause

No guard knew of those files, and no lease stood for them.

## Fix

[Every removal asks first](../guarding-writes.md). A TPM's files go with their guest's own lease, whose UUID is in their path. In any other folder, they go with the lease of the guest that the command is for.

## Cost

Such a command waits 6 s for the lease. A transient guest that ends while `tenured` is down leaves its state behind.
