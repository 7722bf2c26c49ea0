# What the daemon believes about a client's image

## The problem

The client looks its image up, so that the daemon follows no user's path. But the daemon came to act on the result as root: it flags devices and writes name files.
Testers made it abort and flag root's device ([K729](bugs/K729.md), [K730](bugs/K730.md)). And honest clients in a chroot or a container sent less than the truth, which gave two writers ([K723](bugs/K723.md), [K724](bugs/K724.md)).

## The options

| Option | Outcome |
| --- | --- |
| The client passes a descriptor | Not built. Clients of 0.5.0 keep running, and a descriptor would count among a volume's openers. |
| The daemon looks every path up again, as that user | Not built. Each question would wait for file servers, and root may be let into less than the user is. |
| The daemon takes only a device's number or a file's path, and finds the rest in sysfs and the tables of mounts | Built. No storage can hold that up. |

A file's inode and handle are still the client's. To lie about those gains nothing, as a client can write with no lease at all. What matters is where root acts.

## Rights to a device

To take on the user's IDs and ask Linux would be exact. But the process that makes such calls shares the daemon's memory, so that would turn off the daemon's core dumps. It would also clear the signal that ends that process with the daemon.
So the daemon reads the node's mode and access list. It uses the client's own node, as a container's has other owners, unless that is on FUSE or on a mount with `nodev`, where a user can make one up.

The check comes after the lease is won, with the one for LVM's label, so a held image is still "busy" for anybody.
A device with no identity has no lease to refuse, so its name is granted, and no flag is changed.
