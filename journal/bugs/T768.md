# T768. After a crash at the end of `lvchange -asy`, a volume is exclusive on one host and active on another

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_volume_is_shared_once_its_gate_may_be_open` in `tests/test_lvm_conversions.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

The daemon was killed as the gate was given back. The command failed, so `lvmlockd` still took the lock for exclusive, while another host shared it.

## Cause

The last step was reported as failed though it had taken effect.

## Fix

A conversion is done once the share is held. The sweep opens the gate if that call has failed.

## Cost

None.
