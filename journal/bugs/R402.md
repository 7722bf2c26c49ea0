# R402. A guest whose TPM is set up at each start is never rescued

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_rescue_outlasts_a_helper_that_takes_it_before_qemu` in `tests/test_rescues.py`; `test_a_guest_whose_tpm_is_set_up_at_each_start_comes_back` in `tests/libvirt/write_stories.py`
- **Found by:** the fix of [K354](K354.md), by reading

## How it showed

With `<active_pcr_banks>`, libvirt runs `swtpm_setup` before QEMU.

## Cause

Its guard takes the guest's own lease. That used the rescue up, and the start was then refused as late.

## Fix

A process that took a rescue for no image disk hands it back to a rescuer that still attends.

## Cost

None.
