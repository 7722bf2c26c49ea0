# V77. A copy just after a paused arrival leaves a writer with only a share

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_that_has_just_arrived_gets_no_share_of_what_it_writes`, `test_no_guest_resumes_with_only_a_share_of_what_it_writes` in `tests/test_libvirt_changes.py`
- **Found by:** tests of libvirt

## How it showed

Within 2 s of `migrate --suspend`, a command gave the guest an image to read that it also writes. It resumed under a share, and a `<shareable/>` guest on a third host wrote that LUN too.

## Cause

To wait for an earlier release, the guard released each lease that the guest did not list. The hook was just taking that one, so the release was queued behind it, and ended it. The guard then took a share, and the resume was content with any lease that was held.

## Fix

That wait now ends no lease: it names a generation that no grant has, and the daemon still makes such a call wait for a release that has begun. A gain takes no share of what the guest writes. A resume is refused if a writer has only a share.

## Cost

None.
