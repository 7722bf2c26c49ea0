# Shared LVM through the stock lvmlockd

`vgcreate --shared` stopped at `sanlock_version`, and the package conflicts with sanlock. A throwaway shim had shown that twenty calls are enough. It lacked
locks that outlive lvmlockd, and conversion.

## Who holds a lock

| Option | Why not, or why |
| --- | --- |
| lvmlockd, until the device has gone | A command has a lock before there is a device, and the group's lock never has one. A new lvmlockd would have to take leases from another holder. |
| A keeper process | Whatever kills lvmlockd's cgroup kills it too. |
| **An account: a `Ward` with no process** | About 70 lines in the daemon, which knows nothing of LVM. The library decides when a leftover can go. |

sanlock frees an active volume's lease when lvmlockd says so, as after `--drop`, and frees the group's lock on adoption while a command may still use it. The library does neither.

## Conversion

A change of mode in the protocol would be a new rule for ballots and shares. A gate lease needs none: every taker passes it, and a conversion holds it. It costs a second claim in
the same round, and a release for each share. An exclusive lock keeps its gate. Dropping one of the two would save a place, but then a finished lock and half of a conversion look alike after a kill.

## What a lock is named for

The plan was sanlock's rule: the offset is the lock, and its name is checked after each grant. Naming the lease for the volume's UUID needs no check, and a slot that LVM frees too early does no harm.
LVM activates only under the group's lock, so it never asks for a volume that is gone. The global lock is one lease for the cluster, so it needs no read from the array of the group that has it.

Value blocks are not kept. lvmlockd 2.03 only logs them.

## Which arrays drain

A ward's release always drains, which would add 2 s to each command, and stop them all while an array is lost. An account's drains if the kernel has logged a failed request since the grant, unless the SCSI counts
of the group's LUNs are unchanged. The LUNs come from LVM's metadata. `pvs` would scan every array from inside lvmlockd, and udev has no link to a LUN that another host has just initialized.

Left: with neither counts nor a map, as on virtio, a lost array can hold up a release. And a lock does not gain an array that its group gains.

## Speed

Under emulation a command is slower than with sanlock: see [the figures](../docs/reference/lvm.md#speed). sanlock is near LVM's own floor, so nothing can be twice as fast.

`strace` of one `lvchange -ay` showed 1,300 system calls in lvmlockd, most of them in sysfs, and seven calls to the daemon. `perf` gave `tenured` twice the CPU of the command itself,
mostly in the kernel. It looks at a disk's paths after every request.

| Change | `lvchange -ay`, to sanlock's | Seen |
| --- | --- | --- |
| None | 1.7 | Three alternate rounds |
| Guests read the CPU's counter, not an emulated HPET | 1.9 | One round. Clock reads had been 84% of the daemon's time under `strace`, which misled. |
| A share of the metadata keeps its gate, a settled account is not listed, and a command searches sysfs for arrays once | 1.3 | One round, not alternate. Four calls are left, and lvmlockd's CPU fell from 200 to 85 ms. |
| A link in sysfs is followed with three system calls, not twenty | 1.2 | Three alternate rounds |

The machine's load differed from row to row. The old code had also shown about 1.2 to 1.4 on an idle machine, where the new has not been timed.

A volume's lock still reads the metadata again. The read for the group's lock comes before that grant, so another host may have added a LUN since.
A reader of the metadata keeps its image disks too, or it would not wait for a dead writer's drain.

## What failed

- The shutdown script counted rounds for seconds: [X80](bugs/X80.md).
- Two stories that failed after a reboot were put down to starved guests. The group had not been started: [X81](bugs/X81.md).
- The fault story first waited for a chosen host to win the contested volume. Activation does not wait or queue, so that host lost for 400 s. Now the victim is whoever has it.

## `Session` and `Ward` are still two

They share `Peer`, which follows processes and their writes. The rest differs by rule and not by accident. A client vouches for its writes, stops writing when it offers, and has a grant for each share. A ward vouches for nothing,
may write under an offer, and has one grant of a name. One class would keep both sets of branches, so the merge should wait until wards take bundles as clients do.
