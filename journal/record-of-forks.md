# A record of forks

**Problem.** A holder's [mark](holder-descendants.md) can be shed ([R101](bugs/R101.md)), cannot always be set ([R123](bugs/R123.md)), and can be copied ([G6j](bugs/G6j.md)). No rule on a process's present state tells a descendant from a stranger.

| Option | Result |
| --- | --- |
| The process connector | It loses forks while the daemon restarts, and when a user forks faster than it reads. Not built. |
| A BPF array by process ID | It takes 64 MiB, and shows a newborn with the tags of its number's last owner. Its program must read a task's fields, which Linux allows only under the GPL, and Tenure has no licence yet. Not built. |
| BPF task storage, copied at `sched_process_fork`. Chosen. | The program only passes pointers on. Linux frees an entry with its task. It goes by pidfd, so it works from any PID namespace. |

**Threads.** A pidfd reaches only a process's first thread, and any may fork. So a tag is written by a BPF iterator over the threads, which needs Linux 6.1.

**Many daemons.** A lab has 800 on one kernel, and each program would run at every fork. So they find the first one's by its name, and share it. A pin keeps it while none runs.

**Lost forks.** If the kernel has no memory for an entry, the program notes the time, and marks count in full for every older holder. Linux also skips a program while a preempted task is inside it, so three copies are attached.

**What it replaces.** Only the rule on users who may not open the image. The mark stays, for what a client forks before the daemon has seen it, and for a daemon without BPF. The cgroup stays for the ledger, and since no fork outruns its kill.

**Cost.** 128 bytes of tags for each thread on the host, until the next boot. A search for survivors opens a pidfd for every process, twice. A client that already has a thread or a child costs one walk of `/proc` as it first connects.
