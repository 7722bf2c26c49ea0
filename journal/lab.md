# How the lab keeps its own records honest

## When a client may say `ended`

An image write that got an error, or no answer, can still land. Three ways to release after one:

- **Wait for the answer.** A `lose_replies` cut never gives one, so the lease would be held for good.
- **Abort, and release with the "writes aborted" flag.** The daemon then drains the disk. But `ended`
  comes before the release, so it would be stamped while a write could still land.
- **Abort, run a drain check in the client, then record `ended`.** Chosen: the record means what it
  says, and does not lean on the product that it judges.

Only the third was built. Its price is that workloads never use the daemon's aborted-writes path;
`tenure run` does.

## Dispatch

The lab sends each request to the host's client at its time. With a plain timer, a lone request reached
the client 0.164 ms after its `at` (p50 of 400), against 0.066 ms at 40,000 requests a second. The
difference pointed at idle processors waking. Waking 200 µs early and spinning, only after a quiet 2 ms,
gave 0.117 ms.

A `kill_host` of 198 hosts held up the next event for 103 ms on a machine with a load of 43. I blamed
the unlinking of each watchdog device's files, and put that off until the host is down. It then took
110 and 161 ms, so that guess was wrong. What remains in that loop is six signals a host.

## Whether the disks flush

A cold start of 15,000 leases on 200 hosts waited 2.18 s (p50) without flushing and 2.22 s with it, and a
lone acquire 4.64 ms and 4.59 ms. So a real file system is no bottleneck here. Flushing is still off by
default: no event loses the page cache, and on a slower device it would add latency that the workload
did not ask for.

## A false exit

The test that restarts nine hosts at once passed four times, and then hung. The lab was in `waitpid` for a
daemon that was alive. I first blamed the copies of the lab's descriptors that a starting child holds, but
a test of that passed without the fix. The cause is in Asio: an event that it has queued for a descriptor
that is then closed goes to the next one that it registers, here a pidfd. The lab now checks with
`WNOHANG` and waits again. `AnEventOfAClosedDescriptorIsNoExit` forces that order, and fails with the
blocking wait.
