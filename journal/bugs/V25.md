# V25. A libvirtd without the preloaded library is unguarded, and nothing says so

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_doctor_objects_to_a_libvirtd_without_the_preload` in `tests/test_libvirt_guards.py`; `test_no_guest_starts_or_arrives_under_a_libvirtd_that_lacks_the_preload` in `tests/libvirt/overwrite_stories.py`
- **Found by:** a review of [V20](V20.md)'s fix

## How it showed

A libvirtd that was started without `LD_PRELOAD` ran guests, and the doctor found nothing wrong. Its volume commands took no lease.

## Cause

Nothing looked for the library. The doctor checked only the `PATH`.

## Fix

No guest starts or arrives under such a libvirtd, and the doctor looks for the library in each of libvirt's daemons. The library now puts Tenure's `qemu-img` on the `PATH` itself, so there is one thing to set up and to check.

## Cost

A host that has lost the setting starts no guest until libvirtd is restarted with it. Its volume commands are unguarded until then, since none of Tenure's code runs in them.
