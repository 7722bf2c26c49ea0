# T1163. A revert kills its guest if the daemon is away just as the new QEMU starts

- **Status:** open
- **Rank:** 3
- **Test:** `test_the_second_qemu_waits_for_the_daemon` in `tests/test_libvirt_reservations.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If `tenured` dies in the first half second of a revert, the revert fails with the guest shut off. Revert again when the daemon is back.

## How it showed

Under real libvirt, in 4 of 4 runs. The daemon was back after 2 s.

## Cause

No start waits for a daemon that is away, and the second QEMU of a revert cannot tell that it is one.

## Left to try

No fix has been tried. The guard could hold a note for as long as the revert runs, and a start that finds it could wait for the daemon.
