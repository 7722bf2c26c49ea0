# T765. A guest that QEMU resumes by itself runs on an offer, and is never restarted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_resumes_by_itself_gets_its_leases_back` in `tests/test_libvirt_pauses.py`; `test_a_dump_keeps_no_guest_from_coming_back` in `tests/libvirt/comeback_stories.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A live dump ran out of space. The guest ran on, and was not listed when its host died.

## Cause

libvirt tells the lock driver of QEMU's stop, but not that QEMU went on. Only a failed migration was followed by a take-back.

## Fix

A dump makes no offer: see [T769](T769.md). For any other such stop, the process that watches for power-offs takes back the leases of a guest that it twice finds running on an offer, with no job.

## Cost

That process reads each running guest's status and leases every 10 s. After such a stop, the guest is unlisted until then, as it was during it.
