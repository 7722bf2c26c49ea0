# Leases for stock libvirt

**Problem.** libvirt's lock-driver interface is private, so we sit under its sanlock driver. Reading
that driver changed the plan three times.

1. We expected the lease versions to travel in `sanlock_acquire`. The driver parses the state, and
   then passes the resources that it had before. So with sanlock a resume checks no version. The
   library keeps the parsed generations for the thread's next acquire. A migration under real libvirt
   succeeds, which shows that the two calls are on one thread.
2. A pause and a hot-unplug are the same `sanlock_release`. Only an inquire just before tells them apart.
3. A failed inquire makes the driver skip the acquire. Ours asks the daemon nothing.

**Who holds.** The first design gave libvirtd's connection to a session of QEMU's. Sessions were gaining
reconnection by request ID at the time, and a fresh connection for each call fits that badly. A `Ward` is
instead a process and a table, changed by requests that can be repeated. It needs no registration, so a
guest that the daemon never heard of is locked at its next resume, not refused.

**Writes after STOP.** An ordinary offer closes with no drain, and QEMU may still be writing when libvirt
offers. We could have added a drain to closing an offer in the protocol. Taking the offer back and
releasing it as aborted does the same with steps that the models already cover, and costs one ballot.

**Guests that arrive paused.** libvirt makes no lock call for them on the destination, and the source's
offer closes with its QEMU. The resume then failed as outdated.

| Option | Result |
| --- | --- |
| Acquire afresh, as sanlock does | Unsafe: the guest may have run elsewhere. |
| Refuse, and tell users to save and restore | Tried. QEMU 7.2 died in the save, and the guest was lost. |
| Keep the offer at the source for good | Blocks a start after `virsh destroy`, and is void once the evacuated host reboots. |
| A hook that presents on arrival, and offers that stay open 2 s | Chosen. A late hook fails safe. |

**Taken twice.** An acquire of a lease that the guest holds must succeed, or a resume could never follow a
pause that missed the daemon. But then a failed hot-plug of the guest's own disk ends in a release of its
lease. A count of uses would go wrong if a release were repeated, so such a lease is pinned until QEMU exits.

**Image disks.** The driver passes only a hash of an image's path, so a map from paths to arrays would
mean hashing every candidate at each call. The lease's own path names the disk instead, directly or
through one symbolic link.

**Speed.** At 1,000 leases the calls first cost 0.29 to 0.83 ms. Not answering changes with every holding,
and a sorted list for the state, brought that to 0.14 to 0.58. libtenure's own acquire cost 0.25 ms in the
same conditions, and libvirt never passes more than 8, so we stopped short of the 0.2 ms target.

**The test.** QEMU's own locks would refuse a second start on one machine, before Tenure was asked. Each
host mounts the images through its own `nbdfuse`, and a control story shows writes interleaving.
Post-copy was dropped from the stories: QEMU reported it as not supported there.
