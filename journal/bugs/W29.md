# W29. One dead guest ends a whole run of the QEMU or SAN suite

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_dead_guest_fails_only_its_own_story` in `tests/test_guest_suites.py`
- **Found by:** the SAN suite

## How it showed

A guest died while `leave_while_one_array_is_down` was being set up, and the run ended with no count.

## Cause

After a failure the suite asks each guest for its journal. A QEMU that had ended refused the connection, and nothing caught that. Why that guest died is not known.

## Fix

A guest that cannot be asked leaves only its console.

## Cost

None.
