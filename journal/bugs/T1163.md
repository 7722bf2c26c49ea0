# T1163. A revert kills its guest if the daemon is away just as the new QEMU starts

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_second_qemu_waits_for_the_daemon`, `test_any_other_start_is_refused_at_once` in `tests/test_libvirt_reservations.py`; `test_a_revert_survives_a_fault_between_its_two_qemus` in `tests/libvirt/offline_stories.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, in 4 of 4 runs. The daemon was back after 2 s.

## Cause

No start waits for a daemon that is away, and the second QEMU of a revert cannot tell that it is one.

## Fix

The revert's guard holds a lock, named by the guest's UUID, until the call has returned. A step of that guest's start that fails meanwhile waits up to 30 s for the daemon, and runs once more. That goes for the hook's checks, the launch, the acquire and the permits of `qemu-img`, and also for the deletion of a snapshot.

The lock is shared. An exclusive one made a second revert's guard wait for the first, and hung a test.

It tries again after the failure, and does not just wait beforehand, since the daemon can die between a look and the call.

## Cost

A step that is rightly refused in a revert is refused twice, which can take 30 s more.
