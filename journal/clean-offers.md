# A migration with no drain at its switch

A live migration's downtime was 2,070 ms, against 30 with no lock manager. libvirt offers at QEMU's STOP event, which comes before the last flush, and nothing showed whether a write had failed.
So both ends ran a drain check while the guest stood still. [The manual](../docs/reference/libvirt.md#clean-offers) has the rule that replaced that.

## How to know that no write has failed

| Option | For | Against |
| --- | --- | --- |
| Ask QEMU | Any storage, FUSE and RBD included | libvirt owns the monitor. QEMU does not see a write that multipath or NFS sent twice. |
| A tracepoint on failed requests | All block devices alike | It needs tracefs or BPF, and shows no SCSI retry after a timeout, and nothing of NFS. |
| The kernel's counts, and its log for NVMe. Chosen. | They are there already, and show timeouts and resends. | Storage with no counts always drains. |

A count says only that something happened between two looks.

| Option | Cost |
| --- | --- |
| Follow every image from its grant | Polling for each guest, and rules for adopted guests and restarts of the daemon |
| Look as the migration begins, and drain once after that. Chosen. | A migration takes as long as before, but the guest runs through those 2 s. |

## Who may believe the mark

A clean offer stays on the disks if its migration fails. QEMU may then write again, by resuming or by a block job. Taking the mark back would need the source's daemon to be up, and quick.
Instead the destination believes it only for a guest that libvirt resumes within its migration. That guest ran when the migration began, and the source took back any open offer then.
`model/clean_offer.pml` finds a late write without either half of that, and without each of seven other steps.

## Figures

Medians of 20 migrations each, by turns with no lock manager, from `scripts/bench-migration`. The machine had 32 cores and a load of 50 to 70.

| Build | Added with a `<lease>` | With automatic leases |
| --- | --- | --- |
| Clean offers | 20.5 ms | 14 ms |
| The library looks at each image once, and the taker's own check starts 50 ms late | 16 ms | 10.5 ms |
| `b1065551`, at a load over 700 | 17 ms | 22.5 ms |
| `bf4150d8`, beside a soak of 800 hosts | 21.5 ms | 16.5 ms |

Before the second step the library spent 9 to 20 ms of an arrival in sysfs. The two changes in that step were not timed apart.

## What went wrong

- The watch first knew QEMU's lock only as `OFDLCK`. On the SAN rig, Linux 6.1 showed it as `POSIX` on one host's NFS mount, and not on the other's. That guest drained for no reason, and one whose lock had changed
  in mid-migration would have seemed to have let go. The first guess, that the path was shown as deleted, was wrong.
- A seed found a late write after a clean offer. The simulator ended a failed write only once its process had closed its connection, whereas the kernel gives it up as it returns the error. Its guests now do that.
  The unclean way rests on the same fact.
