# V49. A libvirtd that dies as a block job ends loses its guest

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_is_still_known_if_libvirtd_dies_in_a_pivot` in `tests/libvirt/restart_stories.py`; `test_the_end_of_a_block_job_waits_for_no_drain` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of libvirt

## How it showed

libvirtd was killed 1 s after `virsh blockjob`. The next one logged `unknown mirror job type ''`, and could neither destroy nor migrate the guest. No second writer was seen.

## Cause

libvirt 9.0 saves a status that it cannot read back, releases the old image, and then saves a good one. Tenure's release waits for a drain, which widens that instant to 2 s, or up to 30 s in a stall.

## Fix

While the status is the one that libvirt cannot read, the library only begins the release, and the daemon finishes it. A plug, a copy or a resume that wants such a lease again waits for that. A resume did not at first, and `test_a_guest_resumes_and_migrates_after_a_copy_of_its_shareable_disk` failed 18 times in 20. What is left of the instant is libvirt's own, and a few calls to the daemon.

## Cost

A pivot or an abort returns about 2 s before the old image is free. A start or a command that wants it waits.
