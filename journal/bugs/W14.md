# W14. The SAN rig's `attach` can run before the guest has its network card

- **Status:** fixed
- **Rank:** 5
- **Test:** `main_job_on_nvme` in `tools/san/main_job.py`
- **Found by:** the review of release 0.2.0

## How it showed

Once, at a guest's second boot, `attach.service` failed with `Cannot find device "eth0"`, and the story waited in vain for the host to join.

## Cause

The unit did not wait for udev to load the driver.

## Fix

`tools/san/guest/attach` waits for each card, since `0541cdf`. The story passes. No test forces the race, which was seen only once.

## Cost

None.
