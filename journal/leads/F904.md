# F904. A maintenance erases the addresses of disks that have moved

This is a lead, of rank 4. It showed in 2 of 2 runs on real daemons, and has no test of its own.

A host was off while disk 2 was replaced, and through a later `tenure maintain`. It then joined on the other two, and went on looking for disk 2 at its old address. With no maintenance it followed within seconds.

The maintenance's filler covers the address book. [The manual](../../docs/reference/maintenance.md#how-hosts-find-a-disk) now says so. The remedy is to put the present addresses in that host's `disks`.

To keep the book would need care: after a maintenance on copies, it would lead to the originals, and `Survey::is_newest` does not compare revisions.
