# Devices that are read-only without their lease

## The problem

A lease is advice. `/etc/fstab` mounted a guest's LUN before its host had joined ([V86](bugs/V86.md)), and a service could open an image after its holder's end ([R100](bugs/R100.md)).
In both, the writer asks Tenure nothing, so only the kernel can refuse it.

## The mechanism

Linux's read-only flag, which refuses `dd`, `mkfs`, `qemu-img` and a writable mount. It needs no change to an image's path, and outlasts the daemon.
A device-mapper gate would refuse more, but running guests cannot be put behind one.

The key is new. Flagging what `image_disks` lists would have made an upgrade refuse every script that writes under a bare name.

## Who sets the flag

| Option | Outcome |
| --- | --- |
| The daemon alone, on udev's events | Not built. It starts after the mounts, and nothing waits for it. |
| udev flags a device when it first appears, and the daemon does the rest | Not built. A grant can come between the device and its event, and the flag would then land under the holder. |
| The daemon tells a helper what to set | Not built. A dead daemon's late helper would flag its successor's grant. |
| Notes in `/run`, and a helper that makes the flags agree with them under a lock | Built. Any run of the helper, however late, is harmless. |

While a daemon has run, udev uses that daemon's copy of the list. Otherwise an edit with no reload would flag a device that the daemon would never clear.

## What was learnt

- **A multipath map's paths follow the map.** The first plan left them flagged for good, since Linux lets a map write through a flagged path. But multipathd loads a map read-only when it adds a path that has the flag,
  which would stop a running guest. So a path is flagged only after its map has it, and never while the map is writable. If the map was loaded read-only while it was idle, the grant has multipathd reconfigure and load it again, and waits for udev. [S120](bugs/S120.md) says why a load alone did not do.
  Nothing then rests on stacked writes, and the doctor looks for a flagged path under a writable map in place of testing those.
- **`lvcreate` wipes a volume after udev has seen it.** The rule passes over that event, and the close brings another. A thin pool's metadata is wiped under the pool's own name and another of udev's flags, and the first rule made that fail.
- **libvirt 11.3's QEMU opens an incoming guest's image for writing at once.** The flag is lifted until it has started, and set again until the switch.
- **The parts of a thin pool appear before the pool,** so only their reserved names show what they are.
- **A guest's partition is often a physical volume.** Exempting every such label would have left most whole LUNs unprotected. There, only a shared group's label or a device on top counts.
- **The helper gave each device 2 s, and then failed without a word.** An emulated host needed longer. It now goes on to the next device after 1 s, and waits for all at the end.

## Cost

Medians on a loop device, on a 32-core virtual machine with 1,000 processes and a load of about 100:

| Step | Time |
| --- | --- |
| A grant with no protection | 25 ms, of which 5 are for [the label](bugs/R563.md) |
| A grant of any block device, once the key is set | 47 ms. The release does not wait for the helper. |
| udev's event for any block device, with no key | 15 ms, to start the helper |
| The same for a device that has the flag | 19 ms |
| The same for one that needs it, with a search of `/proc` for writers | 119 ms |

## Not tried

A thin volume under a holder, post-copy migration, Fibre Channel, NVMe, cached and RAID volumes, a shared volume group, and udev or multipathd of Debian 13.
