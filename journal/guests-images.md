# Guarding a guest's images, and not only its names

**Problem.** The manual listed five limits of libvirt guests. Each was reproduced under real libvirt with default settings, on loop devices that gave each host a page cache
of its own. A second path to a LUN started a second writer. A guest booted a stale sector. A writer started on a base that others read, and `blockcommit` wrote into one.
`virsh restore` ran on changed images. A guest started on an array that nothing drains.

**One image, two paths.** Renaming the automatic lease would not exclude hosts or scripts that use the old name, and a hot-plug gives only the path's MD5.
So the identity is a second lease, which doubles a host's leases. It is taken with `<lease>`s too, since that is libvirt's default, and a base's writer needs a name that its readers
can find. A file's identity leaves out the server, which may have many names. It has the inode, so that two servers' `/vms/a.img` differ.

**Changing a lease's mode.** A snapshot makes a written image a backing file, and a commit does the reverse. The protocol cannot convert a lease.

| Option | Result |
| --- | --- |
| Keep the old image exclusive | It would refuse the backup guest that reads a snapshot's base. |
| Convert in the background | It could share a base just after a commit had taken it. |
| Release and take again | A host that keeps starting the old definition would get in between. |
| The same, for one of the image's two leases at a time. Chosen. | A writer needs both, so the other keeps it out. It adds two drains to a snapshot. |

A reader names only the disks that are known to be with its image. With the usual default of every disk, an ISO could hold up a failover while any array is down.

**The cache.** Refusing libvirt's default mode would have stopped most guests. Dropping the cache after the grant is enough, as an ended holder's pages are synced first. A story showed that
QEMU already drops it after a migration.

**Saves.** The earlier note had two holes besides its 256 MiB: it was made, and compared, with no lease held.

| Option | Result |
| --- | --- |
| Keep each name's last generation on the disks | It needs a new format, and room for every name ever used. |
| Keep the offer over the save | Void after a reboot, and it blocks a failover. |
| Read the whole device, under its leases. Chosen. | Sound, and slow. One file lets the operator skip it. |

No hook is told the save's file, and nothing in that file is unique to one save. So the launch finds it among its own descriptors, and goes by its date ([T48](bugs/T48.md)).
With `--bypass-cache`, the save of a 32 MiB test guest was not found, and was refused: it seems to fit in the pipe, so that libvirtd's helper has already gone. A 2 GiB guest's is found.

**Arrays with no lock disk.** The next holder could run a drain check on the image itself. But probes must be writes, and a block device has no sector that is ours: it would
have to rewrite the customer's. A network disk cannot be opened at all. So the start is refused, and the map is the way to say that two names are one array.
