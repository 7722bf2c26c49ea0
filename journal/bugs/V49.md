# V49. A libvirtd that dies as a block job ends loses its guest

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_guest_is_still_known_if_libvirtd_dies_in_a_pivot` in `tests/libvirt/restart_stories.py`
- **Found by:** a tester of libvirt
- **Known issue:** If libvirtd is killed in the 2 s after a block job's pivot or abort, it comes back with the guest shut off, while QEMU runs on and keeps its leases. Shut the guest down from inside, or kill its QEMU. After a pivot, give its definition the new image before you start it.

## How it showed

libvirtd was killed 1 s after `virsh blockjob`. The next one logged `unknown mirror job type ''`, and could neither destroy nor migrate the guest. No second writer was seen.

## Cause

libvirt 9.0 saves a status that it cannot read back, releases the old image, and then saves a good one. Tenure's release waits for a drain, which widens that instant to 2 s, or up to 30 s in a stall.

## Fix

None has been built. Left to try: have the hook make that release in the background. A plug or a copy that follows must then wait for it. That narrows the window to what libvirt has by itself.

## Cost

None yet.
