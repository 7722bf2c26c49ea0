# T1022. A guest with a local backing file is restarted on another host's old copy of it

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_with_local_state_has_none` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest moved its local disk with `--copy-storage-all`, and got a snapshot with a shared overlay. Its host died, and it came back over the old copy, without a flushed write.

## Cause

[K417](K417.md)'s check looked only at what the guest writes now.

## Fix

A guest with a local backing file has no definition.

## Cost

Nothing tells such a file from a template that each host has a true copy of. So a guest on a local template is no longer restarted either.
