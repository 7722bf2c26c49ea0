# Finding a dead holder's descendants

A lease must stay held while anything that its holder started can write. The hard case is a child
that closes every descriptor and calls `setsid`, after `tenure run` has been killed with SIGKILL.

## First: a mark

- **The inherited socket and a pidfd.** Both are kept, but that child has neither.
- **A process group or session.** One `setsid` escapes it.
- **A second supervising process as subreaper.** It survives the death of `tenure run`, but not a
  kill of both. The daemon could then only keep the lease for ever, or guess.
- **A variable in the environment.** `env -i` drops it, and reading it needs ptrace rights.
- **A resource limit as a mark.** Built. `RLIMIT_LOCKS` is inherited, unenforced and readable by anyone.
  Its soft and hard values form a range, so nested holders fit inside each other.

One walk of `/proc` is not a snapshot: a process can fork and exit between being listed and being
read. The walk repeats until it lists nobody new who was gone when read. I feared that a fork storm
would keep it going for ever. With three processes forking flat out, a dead holder's lease moved after 17
to 91 ms, against 13 to 35 ms without (8 tries each, no image disk).

We believed that only a privileged process could shed the mark. In fact `ulimit -x 0` does.

## Then: a cgroup as well

The plan was to replace the mark with a cgroup. But libvirt, `systemd-run` and logins move processes out
of cgroups, and a daemon that is not root can make none. The mark survives all three, and the cgroup
survives what resets the mark. So a holder has both. The cgroup is a child of the holder's own, which keeps its
limits. Taking that cgroup itself as the holder's was dropped: a service that systemd restarts in it would
wait for itself.

Measured on Linux 6.18 at 250 Hz, on 32 virtual cores, 30 tries each:

| Step | Median | Worst |
| --- | --- | --- |
| Make a cgroup | 0.08 ms | 0.10 ms |
| Move a process, after 100 ms without a move | 23 ms | 39 ms |
| Move again at once | 0.01 ms | 0.02 ms |
| Fork into a cgroup with `clone3` | 0.25 ms | 0.46 ms |

- **Move before the first grant.** The cleanest rule, but a 3 ms acquire would take 26 ms.
- **`tenure run` forks into the cgroup.** Quick, but only for a user who may write to the hierarchy,
  and no help to the library.
- **Grant at once, move on a thread, and then move what was forked meanwhile.** Built. The mark covers
  the gap. What is lost is a descendant that is orphaned in that time and also drops its mark. Under
  `tenure run`, a subreaper, nothing is orphaned.

`tenure run x -- true` took 9.1 ms with cgroups and 9.2 ms with the hierarchy hidden from the daemon
(medians of 200, alternating, at a load average of 29; `true` alone took 1.2 ms).

## Writes that outlive their process

A writer was killed with one direct write stuck on a stalled loop device. With `pwrite` or native AIO,
its pidfd stayed silent until the write ended. With `io_uring` it fired, and the write was still in flight.
[The daemon now waits for that too](late-writes.md).

## What a client can do to the event loop

- Reading `/proc/PID/stat` waits for a lock that the process holds during `exec`. A holder's identity
  therefore has the time at which it was seen, and its start time is read only on a thread, after a restart.
- A client can send a TCP socket that lingers, and whoever drops it waits. With the defence removed, the
  test's daemon stops answering. Reading the message drops it, and so do closing the connection and `exec`,
  which I missed at first.
- Taking turns by user was not enough. While one user flooded 1,800 connections, root's `tenure run` took up
  to 10.4 s, because one connection was accepted in each turn of the loop. Accepting for a millisecond at
  a time cut that to 0.7 s. The host, with a fence time of 10 s, never expired, and the daemon peaked at 135 MiB.
