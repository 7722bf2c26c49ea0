# Z4. A start hangs when `swtpm_setup` is refused a TPM's state

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_start_that_would_set_up_that_tpm_again_is_refused` in `tests/libvirt/write_stories.py`
- **Found by:** tests of libvirt and images

## How it showed

A guest with `<active_pcr_banks>` and shared TPM state ran on one host. Its start on another had not returned after 180 s.

## Cause

It came with [K4](K4.md)'s fix. libvirt runs `swtpm_setup` before QEMU takes any lease. Its `swtpm` was refused and exited, and it waited for that program's answer for ever.

## Fix

The state's lease is asked for before `swtpm_setup` runs.

## Cost

libvirt says only that it could not run that program, and syslog has the reason. [K115](K115.md) closed the moment between the two requests.
