# R422. A rescued guest whose holder vanishes while the daemon is away is started again

- **Status:** open
- **Rank:** 3
- **Test:** `test_so_does_one_whose_holder_is_killed` in `tests/test_rescues.py`
- **Found by:** the fix of [T683](T683.md)
- **Known issue:** If `tenured` is away from before a rescued guest's start ends until after its `tenure run` has been killed, the guest is started once more. So is one that holds its lease through a library, and ends then. Stop it again.

## How it showed

By reading, and then in its test.

## Cause

Nothing is left that knows when such a holder ended. If that was before its start command did, the guest must be tried again, and a guest that is lost for good is the worse mistake.

## Fix

T683's fix covers only a holder that lives to say so. To take the start command's word for the others would bring [K353](K353.md) back for them.
Left to try: `tenure-ha` notes which processes live as its command succeeds, and the libraries date their releases.

## Cost

None yet.
