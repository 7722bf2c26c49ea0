# Finding a dead holder's descendants

A lease must stay held while anything that its holder started can write. The hard case is a child
that closes every descriptor and calls `setsid`, after `tenure run` has been killed with SIGKILL.

Options considered; only the last was built:

- **The inherited socket and a pidfd.** Both are kept, but that child has neither.
- **A process group or session.** One `setsid` escapes it.
- **A second supervising process as subreaper.** It survives the death of `tenure run`, but not a
  kill of both. The daemon could then only keep the lease for ever, or guess.
- **A variable in the environment.** `env -i` drops it, and reading it needs ptrace rights.
- **A resource limit as a mark.** `RLIMIT_LOCKS` is inherited, unenforced, readable by anyone, and
  cannot be widened without privilege. Its soft and hard values form a range, so nested holders fit
  inside each other. It also covers library clients, which have no supervisor.

One walk of `/proc` is not a snapshot: a process can fork and exit between being listed and being
read. The walk repeats until it lists nobody new who was gone when read. A test has a descendant
that changes its PID every millisecond.

A privileged process can shed the mark. Only a cgroup would close that gap.
