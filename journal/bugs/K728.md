# K728. A host can swap to a protected volume without its lease

- **Status:** open
- **Rank:** 2
- **Test:** `protected_swap_by_hand`, `protected_swap_in_fstab` in `tools/san/protected_devices.py`
- **Found by:** a tester of 0.5.0
- **Known issue:** `swapon` by hand writes a protected device whose lease this host lacks, since Linux ignores the flag for swap. systemd does not turn it on, and `tenure doctor` fails if it is on. Do not run `swapon -a` on a host whose fstab names swap by a label that a guest may have.

## How it showed

A listed volume had the flag, and a guest's swap header. `swapon` succeeded, and the host's pages changed the volume. A line in fstab with the same label would have done that at a boot.

## Cause

Linux does not look at the flag when it turns swap on, nor when it writes a page out.

## What was fixed, and what is left

Nothing turns it on by itself now: the udev rule tells systemd that a protected device with a swap header is not ready. The doctor fails if swap is on there.

`swapon` by hand still works, with `-a` too. Linux refuses it only for a device that it cannot open for writing, or that somebody has claimed. None of these was built:

| Left to try | What stands in its way |
| --- | --- |
| A device program on the root cgroup refuses to open it for writing | It goes by the device's number, which passes to the next volume before udev hears of that. It would judge every open on the host. |
| A process claims each idle device that has a swap header | `lvchange -an` and `lvremove` would find the volume busy, and the claim would end with that process. |
| Load an idle volume's table read-only | LVM takes that for a damaged volume, and a plain LUN has no table. |
| The daemon polls `/proc/swaps`, and turns it off | Pages may have been written by then. |

## Cost

A swap device that you have listed by mistake stays off at a boot.
