# An image's lease lasts until nobody has it open

## The problem

The daemon guessed which processes, mounts, rings and sockets could still write for a holder. Each guess that was too narrow gave two writers ([K111](bugs/K111.md), [R100](bugs/R100.md), [R160](bugs/R160.md), [K601](bugs/K601.md)),
and each that was too wide let a stranger hold a lease up ([D31](bugs/D31.md), [D33](bugs/D33.md), [T102](bugs/T102.md)).

## What can tell that no write is left

Trials under Debian's 6.1 and 6.12 kernels, with a prototype, judged each at the array.

| Signal | Result |
| --- | --- |
| `inflight` in sysfs | It is 0 with a write queued in multipath, and under `SG_IO`. |
| Suspending a multipath map | It returns with a write queued. |
| An exclusive open | It sees mounts, and no descriptor. |
| A map of Tenure's own on top, which is swapped for `error` | Exact, but running guests cannot be moved onto it, and every path would change. |
| The kernel's counts, read by BPF | Exact on any device, but the program must declare a licence. |
| **The device mapper's open count** | Exact, and one ioctl. It has mappings, registered files, descriptors in a socket, loop devices and killed processes' requests. |

With only the count, or only the read-only flag, a write followed the release in 10 of the prototype's 10 rounds. With both it did in none of 50.

## The choices

| Choice | Why | What it costs |
| --- | --- | --- |
| The count comes before the flag. | A surviving child or mount finishes under the lease. | An idle reader keeps the lease, since the count cannot tell it from a writer. |
| The holder's descendants are still followed. | A script between two runs of `dd` has nothing open. | A copied mark can still hold an image up, as in [R141](bugs/R141.md). |
| Idle linear and striped maps are discounted, and not only partitions'. | udev activates the volumes that a guest has made on its LUN, just as QEMU closes it. That guest could then start nowhere. | No close then writes the cache back, so the daemon does. |
| A reader is reported to the client only after 5 s, and a writer after 0.25 s. | udev reads each device that a writer has closed, and must not cost an offer. | A release under an idle reader returns after 5 s. |
| The flag stays through the drain. | An opener in those 2 s would write on after the next grant. | A plain `dd` just after a failed holder is refused. |
| A loop device's goes before the drain. | It outlasts `losetup -d`, as a trial showed, so a daemon that was killed in a drain would leave it to an unrelated file. | That opener is not refused there. |
| Each flag has a note in `/run`, and none in the notebook. | The notebook forgets a grant before its drain, and a daemon with no notebook must clear the flag too. | A successor clears the flag while an earlier drain goes on. |
| Error counts are not noted. | A successor simply cannot tell. | One drain for each lease that lives through a reload. |
| A waiter with its image open is refused after a second, wherever the lease is. | To refuse at once would break a program that opens a free image first. To refuse only once it blocks an ending needs each waiter to read the lease's state. | A slow ballot can refuse such a program too. |
| A guest that still has the image open is not waited for. | libvirt releases a snapshot's base while QEMU goes on reading it. | That release has only the older waits. |
| A guest's offer that nobody took is taken back before the count. | Until then another host may own the image. | |

## Results

All of these ran on a machine with a load of 100 to 190 on 32 cores.

| Check, in [the SAN's guests](../docs/dev/san.md) | Result |
| --- | --- |
| A reader, a share's writer, a mount and a loop device on a volume, and a stranger's closed socket | Passed |
| A crash and a reload while it counts, writes back and drains | Passed |
| A failed write on iSCSI, a guest's end, a path's writer, a thin volume, and a grant beside a closed volume | Passed |
| A program's release, scope and offer with its volume open | Passed, once the holder was looked at first. Before that, the search took 30 s. |
| A reload from 0.4.1 under a guest that writes | It kept its generation, and no write failed. |
| Partitions | Passed |
| `orphans`, `orphans_on_a_volume` | [Each passed its 50 rounds](results/guests-0.5.md), with no late write. |
| `hidden_writers_on_nfs` | Passed, once it formatted under NFS 4.0 |
| `failed_write_on_nvme` | It has not run. |

On a loop device, with 1,400 processes and that load, a grant took 29 ms where 0.4.1 took 16. A release took 3.4 s where it took 29 ms. That is two searches of `/proc`, one before the flag and one after it.
A logical volume needs neither, and a multipath map needs one. [The searches have since become faster](the-hosts-own-costs.md).
