# V12. A dead host's write lands after the failover, on an array with none of Tenure's disks

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_guests_leases_name_the_array_that_it_is_seen_on`, `test_a_lease_names_the_array_of_each_of_its_guests_disks`, `test_a_guest_does_not_start_where_nothing_shows_the_array` in `tests/test_libvirt_guards.py`; `test_a_guest_starts_only_on_an_array_that_a_takeover_would_drain`, `test_with_no_map_a_guest_fails_over_while_another_array_is_lost` in `tests/libvirt/array_stories.py`
- **Found by:** the history does not say

## How it showed

A dead host's queued write landed after the guest had started elsewhere. The reproducer's start was already refused. But a guest still started on a device that shows no network, and a `<lease>` did not cover a second disk on another array. A guest with no map could not fail over while any array was down. The quick tests and the story of that failover failed without the fix.

## Cause

An unmapped lease drained all of Tenure's disks, whether or not the image was with one.

## Fix

A guest starts only if the array of each image that it writes is known: from the map or a lease's path, or because the host sees one of Tenure's disks there. Its leases then name those disks, and its `<lease>`s between them name all. A plug that libvirt hides is [V21](V21.md).

## Cost

Images on SAS, virtio or local block devices need a line in the map.
