# A restarted daemon resumes from a notebook that the feeder holds

A daemon's crash reset its host, and an upgrade needed every guest moved away. A successor needs two
things: the state, and proof that it is the same incarnation and the only one.

## Where the state lives

Weighed, but not built:

- **Read it back from the disks.** They lack the holders' processes. They cannot show a version that
  reached only a disk that is now down, nor a write in flight, so every restart would wait for a drain
  check. With no disk answering, nothing would say when to kill the holders.
- **A file in `/run`, with a token that the feeder checks.** An older copy of the file has the same
  token. Catching that needs a counter in the feeder, and so a round trip to it before each write.
- **systemd's descriptor store.** It needs systemd, and does not say whether the watchdog is armed.
- **The feeder keeps the clients' sockets too.** Clients would never notice a restart, but half-read
  requests would have to be noted, and the feeder would hold thousands of descriptors.

Chosen: a memory file with no name, passed to the feeder as the daemon arms. There is nothing to delete
or restore, and a commit makes no system call. `perf` put it at 22 µs of the 552 µs of CPU that one
acquire and its release took, beside 150 held leases.

## What is noted

Changes count only at a commit, which comes between steps and before anything leaves the process. So
resuming is the same as cancelling every request, which was already safe at any step. The first plan
noted each entry. Values then became second entries of the same name, and noting whole sectors in the
disks' own format turned out simpler, and keeps any later field.

Draining every disk on each restart would cost 2 s. Noting which disks have a write in flight makes
most restarts free: `tenure restart` under 150 leases took 22 to 37 ms in ten runs.

## Proving that the old daemon has gone

Its connection to the feeder can close before its connections to the disks do. A lock on the file is let
go earlier still. So the feeder waits for the process itself, by a pidfd, or for the same process to ask
after an `exec`.

## What the tests found

- A resumed host read its record back from a disk that it had never written to, found its predecessor's,
  and marked the disk stale. A seed showed it as a host that could never join.
- The new seeds also hit an older fault. A joiner that died with its first write torn was assumed to have
  taken any offer that matched its inherited filter, so a paused guest could not resume. Its
  predecessor's sectors are now decoded.
- The first check for overtaken writes also fired on the watchers' bells, which any host may write.
- The first run at 800 hosts kept every lease, but reported that resuming took 13,400 s: the new
  record's times had not been shifted to the run's start.
- The second ran at a load average of 300. It reset nobody and lost nothing, but daemons took up to 3.5 s
  to resume, and 8 of 29,985 acquires failed because theirs was away for over 2 s. The third, on a
  quieter machine, gave the published figures.
