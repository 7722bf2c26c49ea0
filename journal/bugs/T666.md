# T666. A dead host's image stays listed as lost after it has been granted by another spelling

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_image_is_lost_no_more_once_it_is_granted_by_another_spelling` in `tests/test_aliases.py`; `test_its_files_alias_stays_unlisted_through_that` in `tests/test_libvirt_pauses.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

One network disk was listed as two leases. Another host took it by the server's other name, and one of them stayed.

## Cause

An alias went into the will as any lease does, and only a grant of that very name takes it off the list.

## Fix

An alias never goes into the will. Its grant still writes receipts, so an image that a host of 0.4.0 lost under that name leaves the list.

## Cost

One more field in a request, and in two notes.
