# T29. A guest that runs on an open offer migrates with no drain at the source

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_guest_that_runs_on_an_open_offer_drains_before_its_next` in `tests/test_libvirt_changes.py`; `test_a_guest_that_qemu_resumed_by_itself_drains_at_its_next_migration` in `tests/libvirt/late_write_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

QEMU had resumed by itself, as after a broken migration. Later the source lost its path to the array with a failed write, and the guest migrated at once. The writers were source, destination, source, destination. The quick test failed without the fix, and the story is the one that found it.

## Cause

The offer stayed open while the guest ran, and a pause skips a lease that is on offer. So [V2](V2.md)'s check at the source was that of the earlier pause. A resume during a block copy leaves its target's offer open too.

## Fix

libvirt asks for the guest's state at each pause, and as a migration begins. If the guest is running then, the library first takes back every offer (`Proxy::take_back`). If it cannot, the call fails, and so does the migration. That does not stop a migration that has already begun if QEMU then both pauses and resumes by itself, and the source has no majority at the switch.

## Cost

One more ballot for each such lease. The socket protocol has a new action: an older daemon refuses it, and such a guest then migrates only after a suspend and a resume.
