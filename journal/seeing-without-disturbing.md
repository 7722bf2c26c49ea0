# Seeing without disturbing

Whatever shows a host's state shares a machine, and perhaps a thread, with its renewals. These choices were
made by reading the code, and only the chosen ones were built and measured.

**Metrics are served by another process.** An HTTP server in the daemon would put a parser that faces the
network in a root process whose crash starts a reset, and it could not report that the daemon is frozen.
`tenure metrics --listen` asks over the client socket, and keeps the answer for a second. With 34,388 scrapes
in 12 s, the one renewal in that time took 1.8 ms. Debian's prometheus-cpp was passed over because its
development package depends on the civetweb server. The text format is 60 lines, and libmicrohttpd does HTTP.

**Status from outside does not run a node.** The plan was first to run the protocol's own readers on read-only disks.
But a `Link` mends headers, refuses a list of disks with a foreign one, and trusts no disk before an audit.
Those are the cases in which an operator looks. So `inspect` copies sectors and decodes them, and shares with the
daemon only the step from entries to holders.

**Ages come from the generation clock.** Timing another host's renewals takes a renewal interval, which is too
long for a command. Each record already has the generation clock's reading at its renewal. Against each host's
own word, the worst error at 800 hosts was 0.013 s from a daemon and 0.036 s from outside. At 50 hosts it was
0.41 s from outside, where "now" is only the newest write. It cannot show that every host has died at once.

**The log no longer uses spdlog.** Its queue dropped the oldest line whatever its level, and its destructor
waited for ever on a stalled reader. A plain rate limit would have lost grants, so a grant's line waits its turn.

**Wrong guesses.** The first log of a cut blamed the host for the renewal after a late one: "it waited 3.6 s to
be sent". It had waited for its predecessor. The count of verdicts also included IDs freed after a lost claim or
a clean leave, which would have raised the alert for a dead host. `dump --disagree` printed 300 lines for a healthy
cluster of 800 hosts, and none at 190. The guess was nonces, and the second run showed 94 doors. It now leaves out both.
