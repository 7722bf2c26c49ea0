# What Linux's multipath does to a renewal

All figures are from `scripts/test-san`, with Debian 12's defaults, under software emulation on a busy machine.

## A cut of 22 s reset the host

A renewal is due 10 s after the last, and the expiry is at 38 s. So a cut of 22 s leaves 6 s to get a write through.
With no Tenure running, an image's first write came 6.8 to 15.5 s after such a cut had ended. The journals showed three delays:

| Delay | Why |
| --- | --- |
| Up to 8 s for the login | Pings time out after 10 s, `iscsid` waits 2 s, and its SYNs go out at 0, 1, 3, 7 and 15 s. |
| Up to 5 s for multipathd's poll | |
| 5 s more | That poll can report "down" for a path that has already logged in again. We had not expected this one. |

| Option | Why not, or the result |
| --- | --- |
| Ship `polling_interval 1` | It is global, and multiplies every LUN's `no_path_retry`: LIO's images would get errors after 12 s, not 60. |
| Shorten `login_timeout` | The images share the session, a busy array may need the time, and it applies only at the next login. |
| A long `recovery_tmo`, so that no path is failed | It must be under 15 s to leave one dead link in time, and over 21 s to outlast the cut. |
| **The daemon reinstates its own paths** | Renewed 0.5 to 7.7 s after cuts of 16 to 22 s. No reset in 15 cuts, but with under 1 s to spare. |
| A default interval of 8 s for everybody | It costs every fleet a quarter more renewals for one initiator's habit, and still leaves under 3 s. |
| **And it renews 5 s sooner on iSCSI** | The same delays, with over 5 s to spare. |

A path is reinstated only if the daemon saw it go down, so an operator's `multipathd fail path` stands, and only
if a fresh INQUIRY names the map's WWID, which is what `recheck_wwid` does.

NVMe tries again every 10 s. At first our story passed without any fix, in 14 cuts: its sessions were idle, and
noticed the cut at a lucky moment. With a reader on each disk, 0.1.0 was reset. The daemon now sets `reconnect_delay` to 2 s.
The kernel keeps `ctrl_loss_tmo` as a count of tries, so doing only that would have cut the images' patience from 600 s to 120.

## A path that hangs

Without pings, only SCSI's 30 s timer frees a request on a silent path, and 0.1.0 was reset. A shorter timer on Tenure's LUNs would
start the error recovery that blocks the whole adapter, in a stall that should cost nothing. No setting was needed: a pulse is sent again while its first
copy hangs, and the `service-time` selector avoids the path that has a request outstanding.

That was partly luck. A later story, which hung a path only to set the scene, was reset with no write answered on two disks for 33 s. A `pwrite` with `O_DSYNC` sends
a write with FUA and then a needless flush, and Linux sends a device one flush at a time. Once a flush has taken the hung path, every later write waits for it.
The threads' stacks showed such a flush on one disk in two cuts of three. With AIO the kernel sends the FUA write alone, so the daemon now uses that.

## A write that was sent twice

When a path breaks, NVMe's multipath and dm-multipath resend its writes at once, and the array may still have the first copies. So an
acknowledgement does not end a write. Refusing such disks would refuse every SAN. Treating every slow write as suspect would fail arrays that take 2 s,
and miss a failover after a TCP reset, which takes milliseconds.

Linux does not say which writes it resent, but sysfs shows enough. The writing thread reads each path's state before and after. If one may have
dropped a write, the write is reported as failed, and the protocol then waits for a drain check before it reuses the sector.

- A look takes 0.2 ms of CPU for four paths, and a drain check has 150 writes. So writers share their looks.
- SCSI's `ioerr_cnt` alone would not do, as multipathd's checks of a standby path raise it. It counts only if that path also finished a write.
- An NVMe path can break and return within one write. It then has another `cntlid`, or else the array has ended the old controller.

An image's writes are resent in the same way, and Tenure cannot see that. It is one more way for an array to hold a write back.

## A write that the array holds for 60 s

We looked for a cheap way to end it. Persistent reservations would need every writer of the LUN to be registered, QEMU's hosts included, and do not exist on NFS.
A LUN reset needs the image's device, which a lease does not name, and disturbs every other image on that LUN. Neither was built.
`tenure format --drain` trades failover time for patience instead: `held_write` passes with 30 s.

## A LUN number that moves

With Debian's `recheck_wwid no`, the renewals that had queued during a cut went to the LUN that had been given the number: 5 writes
in 35 s. The package now turns it on. We took that for the whole fault, but multipathd rechecks only a path that has failed. With the number
moved under a working path, the host went on writing there, and called itself healthy "with 45 bad sectors".

| Option | Why not, or the result |
| --- | --- |
| An INQUIRY before each write | It doubles a renewal's time, a hung path would hold it up, and the number can still move in between. |
| Read the header now and then | Multipath may send that read down a path that has not moved. |
| **An INQUIRY on each path every 10 s** | It bounds the damage, at less than multipathd's own checks cost. |

The first story for this passed on the old code. A request had met the moment with no LUN, and its error made the host read the header.

## A daemon that crashes in a write

A killed process lives on while a thread waits for a block device. systemd then starts no other, and the host was reset although
two disks worked.

| Option | Why not, or the result |
| --- | --- |
| Make multipath fail the request | It does not free a request on a hung path, and would fail images on the same LUN. |
| AIO or io_uring alone | An exit waits for AIO, and io_uring hands a request that would block to a thread. |
| A process for each request | The search for a dead holder's descendants starts again whenever a process vanishes under it. |
| **A deputy for each thread, which shares its memory** | 13 µs more for each request, and no copy. |

The old process's death had been the proof that its writes were back from the kernel. A lock that travels with each write replaces it.
The successor could have left such a disk alone, but one silent link can hold a write on all three. So it renews there, and only its probes wait.
