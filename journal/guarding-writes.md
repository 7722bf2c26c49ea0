# Guarding libvirtd where it writes

**Problem.** libvirtd was guarded command by command, and `qemu-img` by a wrapper that parsed four of its commands. [K3](bugs/K3.md), [K4](bugs/K4.md) and
[K5](bugs/K5.md) were each a command that nobody had listed. libvirt 11.3's QEMU and storage drivers remove or rename files in about 90 places.

| Where to guard | Result |
| --- | --- |
| More commands | Closes these three, and none that the next release adds. |
| A cgroup device program | It sees no file, and no removal. |
| fanotify | It can refuse an open, but no removal or renaming. |
| seccomp, with a supervisor | It would catch static programs too. But every QEMU would inherit the filter, and fail its calls once the supervisor had gone. |
| The C library's calls, through the preloaded library. Chosen. | 22 symbols. It misses static and set-user-ID programs. |

Only the last was built. The others were judged from their manuals.

| Who holds the leases | Result |
| --- | --- |
| The process that writes | libvirtd never ends. Its children become other users, who cannot read a guest's status. |
| A guard for each write | libvirtd keeps a volume open while `scrub` opens it again, so the two would refuse each other. |
| A guard until the command returns | A revert runs `qemu-img` and then starts the guest, which would wait for that guard. An upload outlasts its command. |
| A holder for each command, until no file of its is open. Chosen. | One server forks them, and answers only libvirtd's process group. The holder looks in `/proc` every 100 ms. |

**What libvirt's source showed.**

- By default it opens every image for writing, only to lock it while it changes the owner, even at a migration's destination. The stories had that turned off, so
  they would have passed while every real migration failed. That call is exempt, and the new stories turn it on.
- It ignores a failure to remove an overlay, and ends a guest's QEMU before a revert. So refusing the write is not enough, and a revert still has a check of its own.
- LVM and `parted` open a whole LUN for writing while guests use its parts, and RBD is reached through a library. So the guards of pools and volumes stay.
- `qemu-img` and a save open again a file that they have just made. Where files have no identity that would be refused, so the server remembers each command's new files. `O_EXCL` decides what is new, since NFS caches a missing name.
- Debian's AppArmor profile drops `LD_PRELOAD` from libvirtd's children. So they start through `env`, which sets it afterwards.
- `swtpm` replaces its files, so they keep no identity. They go with the guest's own lease.

**Cost.** One run, on a 32-core VM with a load of 190, through the stand-in of `tests/preloaded_libvirtd.py`, with 75 guests defined. All but the shared file are medians.

| Call | Time |
| --- | --- |
| Open and close, to read | 3 µs |
| The same to write, in one of libvirt's own folders | 10 µs |
| Another local file | 2.9 ms |
| A shared file, with its leases | 24 ms |
| Running `true`, without and with the library | 9 and 18 ms |

A save over an image that another host uses is now refused only after libvirt has paused the guest, which stands still for the 6 s wait.

**Wrong guesses.** We expected the code to shrink. The wrapper, and the guards of uploads, dumps, memory files, NVRAM and sockets went: 365 lines. 1,346 came.

The first version took process group 0 to mean that guarding was off. A PID namespace shows a group that began outside it as 0, so nothing was guarded there. Every test with no libvirt passed, and the stories failed.

**Releases.** The library stands in front of private functions and reads one private structure, so a build is refused until it is [qualified](qualifying-libvirt.md).
