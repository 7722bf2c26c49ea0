# A restarted feeder never opens a running device

A feeder that dies while armed leaves a pending reset. Opening the device pings it, so a successor
must know that before it opens. sanlock's history has this bug twice, and a public recovery recipe
deletes the marker file that fixed it.

Options, weighed but not built:

- **A marker file with the deadline**, and reopening when three timeouts still fit. It fails open
  when the file is deleted. It also gains nothing: only the connection that armed may extend, and
  that died with the feeder, so reopening could only postpone the reset.
- **An abstract socket as the lock between feeders.** It cannot be deleted, but it needs a name for
  the device, and holds only within one network namespace.

Chosen: ask the kernel. The device's `state` in sysfs says whether it runs, and `flock` on that same
file keeps a second feeder from starting the device between our look and our open. The stand-in has
the same file. The price is that a feeder's crash always resets an armed host.
