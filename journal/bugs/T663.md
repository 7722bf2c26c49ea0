# T663. Some URLs get a lease of their own

- **Status:** fixed
- **Rank:** 1
- **Test:** `NetworkDisks.EachSpellingHasTheIdentityThatAGuestTakes`, `NetworkDisks.WhatShowsNoDiskHasNoIdentity` in `src/images/network_disks_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A second host was granted an iSCSI URL with `%3A` for its colon, a held file as `file://`, and an export with `#x` after it.

## Cause

[K205](K205.md)'s fix did not decode a target, kept a fragment, and took any scheme for a network disk's.

## Fix

It decodes the first, drops the second, and refuses a protocol that QEMU does not have for network disks.

## Cost

None.
