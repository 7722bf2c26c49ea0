# What real drivers changed

The feeder had only met a stand-in device. It now runs on Debian's i6300esb, iTCO and softdog drivers,
in QEMU guests.

**A timeout is not a time.** Set to 5 s, the emulated iTCO left the guest running at 9.5 s, and the
i6300esb at 5.0 s. The i6300esb's driver counts 1,024 ticks of 0.983 ms as a second. Halving the request
for iTCO, as sanlock does, was weighed: the chip takes nothing under 3 s, and the rule would still
believe the driver. Instead the device says how long a timeout may really take, and the rule uses only
that. The extra 1% fits in the quarter second that the feeder's phase already left.

That exposed a gap. The feeder accepted any device whose three timeouts fitted in the fence time, though
one near that limit would stop being fed between two renewals. They must now fit after the renewal
interval too.

**nowayout.** A host that leaves cannot stop such a device, and a new feeder must tell "left running
harmlessly" from "a reset is pending". A marker file would have to be removed durably before each arming.
The timeout itself is the marker instead: two minutes or more, which no promise uses.

**softdog** shows `soft_noboot` nowhere but in the kernel's log, so that is where the feeder looks.

**A killed feeder still always resets its host.** Reopening when three timeouts fit is safe, but the daemon
would have to prove its deadline to a feeder that has lost it, and the survey of timeouts would have to
obey the rule. It was not built, so a new feeder program takes effect at the host's next leave or boot.

**Locked memory.** `MCL_ONFAULT` keeps thread stacks small, but leaves rare code on the local disk, so the
program and the libraries that it calls are read in whole. That made an idle daemon 11.1 MiB. 3 MiB of
it was libnbd's dependencies, touched once as they loaded; dropping those pages first gave 8.4 MiB.
`malloc_trim` cannot free locked pages, so the heap is unlocked around it. Under a finite
`RLIMIT_MEMLOCK` nothing is locked, since a later allocation could fail and reset the host.

The first test of a stalled local disk passed with locking turned off too, because dropping caches
evicts no mapped page. Once it paged out all that it could first, it failed both ways. The kernel's
backtrace showed the daemon swapping in a page of its notebook, which it had allocated but never touched,
and so never locked. The notebook is now locked whole. libm and the TOML library were added to those that
are read in, by reasoning, for about 1 MiB.

**Suspend** is forbidden by the package and by the doctor, but root can still do it, and the host's clock
would hide that it had. The feeder compares two clocks ten times a second, and resets an armed host that has slept.
It does not leave that to the chip: the emulated i6300esb came back from a suspend without its settings.

**A bug that only a slow machine showed.** In a guest, one start of the daemon in 30 to 100 spun for 13 to
28 s, nearly all of it system time. The first guess was that `mlockall` had met a kernel bug. A backtrace
showed `clock_gettime`, a real system call there. A link's supervisor read the clock, asked when its
next probe was due, got a second and later reading for "now", and found it not yet due. On the build
machine two readings soon share a microsecond, and the simulator's clock never moves within a step. A
host with an HPET would have stopped probing its disks. `link_test.cc` now has a clock that ticks at
each reading.

**Reasons for a reset.** Only 0.25 s separates the expiry from the reset, and iTCO resets before the
expiry, so nothing can wait to be written then. Each program notes trouble as soon as it sees any, from
a thread of its own, and the next boot combines the two notes: a frozen daemon is one that noted nothing
while the feeder went hungry.

**`pressure` failed on a busy machine,** once, and that log was lost. With six copies on four cores it
failed 10 times in 12, as often on the commit of that run as on a later one, and always with "memory
never ran out". A starved guest could not fill its memory in the story's 100 s, so nothing met the OOM
killer. No host was reset, no renewal was 5 s late, and nothing of Tenure's was swapped. Four copies on
six cores all passed, with only 2 to 6 kills. The load now goes on until the first kill. A first mend then stopped
it through the guest's agent, which under that load did not answer for 180 s in 4 runs of 6. So the guest stops it
itself, and 6 of 6 passed on the same four cores, with a renewal 4.1 s late at worst.

**The heap was swapped while it was unlocked.** That search found a real gap, which `pressure` could not:
with four hosts no read is large enough for the heap to be trimmed afterwards. With 40, and reclaim aimed
at the daemon's cgroup, 50 to 100 KiB went to swap, and locking on fault does not bring a page back.
Touching it later would wait for the local disk. Faulting such pages in after each trim would still wait
for that disk, so the unit sets `MemorySwapMax=0`. `page_out` fails without it.
