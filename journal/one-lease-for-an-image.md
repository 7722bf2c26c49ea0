# One lease for an image

**Problem.** Only guests took an image's identity lease, so `tenure run` on a running guest's LUN was granted ([K2](bugs/K2.md)). And since a lease was only a name,
the daemon had to wait for every write that its holder could have made. Eight open bugs came from that.

## Who looks the path up

| Option | Result |
| --- | --- |
| The daemon | Root would follow a user's path, which shows what the user may not see. A dead file server or a user's FUSE would hang a thread, and that blocks a restart. A container's paths mean nothing to it. |
| The client, all of it | It would need sysfs, `tenure.toml` and the lock disks' addresses. |
| The client finds the device number or the file's mount, and the daemon the rest. Chosen. | The daemon reads only sysfs. A client that lies takes leases that it could take by their names. |

## What a name that is a path takes

Taking only the identity lease would give two holders of one name, where one host has not activated the volume. So it takes both, and the client gets the name's generation, as in 0.3.0.
A request with only an image takes no name, since `/dev/sdb` is another disk on the next host.

The daemon keeps the set, and not the client, since it must outlive a kill and a restart.

**Handovers.** A named lease's giver offers the identity lease too. Releasing it would let a guest run in between. The taker knows one generation, so it reads the other from the disks, and presents that first: two takers
that name the image in different ways then meet at one lease. A taker that is cancelled between the two releases the identity lease, and the next one takes it afresh.

**Marks.** A guest waits for a rival's mark while it holds its own, for 6 s at most. A client may wait for ever, so the daemon gives everything back first.

## Showing the path

Renaming the leases would have broken paused and saved guests, whose state has the names. So the holder publishes its path and guest as the lease's value.

## What the end waits for

| Evidence | Result |
| --- | --- |
| The device mapper's open count. Chosen where there is one. | 0 proves that no page, ring, AIO or mount is left. |
| A `dm-linear` handle for each grant | It would work for every device, but holders would have to use another path. Not built. |
| Opening the device exclusively | It shows only mounts, and would let any user make another's mount fail. |
| The counts of writes in flight | They miss what a ring has not started. |

Without a count the searches for rings and borrowed memory stay, but pages and mounts are narrowed to the devices that have the image's bytes. A count also stays above 0 under a standing reader or a
partition map, and that case falls back the same way. So does a holder whose ledger shows that it opened a device under the volume.

A device's number passes to another when a volume is deactivated. So a grant keeps the inode of its folder in sysfs too, and waits for everything if that has changed.

**The mark.** Dropping it would miss a descendant that root has moved to another cgroup, and that opens the device later. So it is kept, and a process is passed over only if it is another user's, has no right to open
the device, and nobody has that open.

**What failed.** At first any older mount of an image kept its writer's lease. Any user could then have left a lease on the system's own disk that nothing ends. A mounted image is refused instead.

The first version also asked a session for its images through a pointer that outlived the session after a restart, and crashed the daemon in one run of three. The test of an offer across a restart found it.
