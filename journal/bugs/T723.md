# T723. A candidate that wins its name and then lacks its image is shown as leader for a moment

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_candidate_that_lacks_its_image_is_never_shown_as_leader` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A candidate with `--image` waited for the election, and a third host took that image meanwhile. When the leader resigned, a watch showed the candidate with its value, and then no leader. Its command never ran.

## Cause

A call waits for the lease in its way by asking for it. So a name that was waited for is held during the one attempt at the image. This is what is left of [T623](T623.md).

## Fix

That of [T725](T725.md): the name shows only as claimed until the image is held. Only watching the name would take the candidate out of its line, so others could starve it.

## Cost

As there.
