# T769. A guest whose host dies during a dump is not restarted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_that_is_stopped_for_a_dump_stays_listed` in `tests/test_libvirt_pauses.py`; `test_a_dump_keeps_no_guest_from_coming_back` in `tests/libvirt/comeback_stories.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

It was neither listed nor started.

## Cause

Each of libvirt's pauses was an offer, and a lease on offer is never listed.

## Fix

A pause during a dump keeps the leases held, as nobody is to take them. The pause of a migration must offer them, which is [R428](R428.md).

## Cost

A pause reads the guest's status once more.
