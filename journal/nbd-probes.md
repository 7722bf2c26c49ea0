# The idle connection is probed only over a path that answers

After an abort, a new request connection is trusted once the idle connection answers a read. That
read can be lost. libnbd cannot forget a request, and the idle connection is never closed, so asking
at a fixed rate would leak for as long as a cut lasts. Asking ever more slowly would delay recovery.
Data sent into a real cut also makes TCP back off, and in the end break the connection.

So the new connection is probed first, every 0.5 s. It can be thrown away, with its lost probes.
Only an answer there leads to a probe of the idle connection. That costs one more round trip for
each abort. The probed sector is random, because one bad sector would otherwise lock a host out.

That rate was a mistake. Each answer led to another probe of the idle connection, so a host sent four a second. Where an array gave it
2.5 a second, by turns, the queue only grew, and the connection was dropped at 16 unanswered probes. One to three of 800 real hosts were reset
in `one-away`, and none in the simulator, whose aborts were free. Now the handshake counts as the path's answer, so the idle connection is probed at once.
Further probes thin out to one in 2 s. Simulated replays pay the same.

Two things turned up on the way:

- After a read notice with nothing to read, libnbd's state machine waits for a reply before it sends
  anything more. This comes from its source; we never saw it happen. One `poll` before each notice
  rules it out, and makes a small read cost six system calls.
- The test that aborts and breaks connections at random hung. The client was not at fault: nbdkit
  1.32.5 had failed an assertion and exited. The test now restarts it, which took ten restarts in
  the first run.
