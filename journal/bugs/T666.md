# T666. A dead host's image stays listed as lost after it has been granted by another spelling

- **Status:** open
- **Rank:** 4
- **Test:** `test_an_image_is_lost_no_more_once_it_is_granted_by_another_spelling` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code
- **Known issue:** `tenure lost` goes on listing an alias of a dead host's image if the image is next taken by another path or server name. It has no definition, and keeps nobody out. Remove it with `tenure lost --forget`.

## How it showed

One network disk was listed as two leases. Another host took it by the server's other name, and one of them stayed.

## Cause

An alias goes into the will as any lease does, and only a grant of that very name takes it off the list.

## Fix

Leaving aliases tentative would keep them out of the will. But their grants would then take nothing off the list, so an image that a host of 0.4.0 lost would stay instead. Left to try is a kind of grant that does the one and not the other.

## Cost

None.
