# K420. A restart of the daemon drops a rescue

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_restart_keeps_a_rescue_while_its_rescuer_lives` in `tests/test_rescues.py`
- **Found by:** a tester who checked a record of clients' requests, and wrote none of the code

## How it showed

After `tenure restart`, a rescue that nobody had taken was lost again, and its start exited with 76.

## Cause

The notebook said neither that a grant was reserved, nor for whom.

## Fix

It says both. A rescue whose answer died with the daemon is answered again.

## Cost

None.
