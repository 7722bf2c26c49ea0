# Qualifying a build of libvirt

**Problem.** Guests started under two version strings. Debian's own backport, 12.9, was refused, and an upgrade to it left a host that looked healthy and could restart nothing ([S782](bugs/S782.md)).

| Option | Result |
| --- | --- |
| Accept every release from 9.0 on | Not built. A changed private function would go unseen, and so would a new call or a new file in the XML. 12.9 has one: `<varstore>`, which QEMU writes. |
| Drop the preloaded library | Not built. It loses the guards on wipes and on stale definitions. |
| Run the whole suite on the host | It takes 260 minutes of one worker, and needs the lab. |
| One trial for each guard, side by side. Chosen. | 27 s on each of 9.0, 11.3 and 12.9, on a 32-core machine with a load of 40. |

**Private functions.** They were bound by symbol version, which only a new build of Tenure could extend. Now each is defined for every release, takes twelve words, and passes them on unread unless the build is qualified.
A daemon learns that once, at its start. One guard patches a structure as the drivers load, so it could not begin later, and the files on disk may be newer than those that run.

**What a build is.** A hash of libvirt's library, its QEMU, storage and lock drivers, and Tenure's version. The library's build ID alone would miss a patched driver, or a storage driver that is installed later.

**Calls that no guard knows.** The library cannot define a function whose name it does not know. But each request names itself to `virThreadJobSet`, and each driver asks `virAccessManagerGetDefault` before it acts and fails if it gets nothing.
So any call can be refused by name, and a trial shows that this still works. The names come from libvirtd's file, and are compared with a list of those in 9.0 to 12.9.
Symbol versions would need no list, but miss private calls such as a migration's. From 9.0 to 12.9 libvirt gained nine calls, and none reaches an image.

**Files that no guard knows.** That mattered more. The schemas show each place that takes a path. Comparing them found `<varstore>` in 12.9, and `<pstore>` in 11.3, which was unguarded ([S781](bugs/S781.md)).

**Three outcomes.** A guard that lets damage through fails the build, as its other guards then deserve no trust. A feature that merely does not work is refused by name. A start that does not work records nothing: a busy host must not turn off a good build.

**Scratch.** All of it is a tmpfs in a namespace whose first process dies with the command, so there is no clean-up to get wrong. A lock disk cannot be a file there, so `qemu-nbd` serves it.
The trials are Python, as they are only commands of `virsh`.

**Who runs it.** A unit that libvirtd wants and waits for. A trigger of dpkg's alone would come after libvirt's own restart of libvirtd, and would serve no other packaging. The price is that libvirtd is away for the trials, once for each build.

**An older libvirt.** The library could do nothing at all there. But libvirtd could then wipe an image that another host uses, with the lock manager on. So it leaves every private function alone, and still refuses to change an image.

**Wrong guesses.** A build with the guard on `open64` broken on purpose still qualified, since a command's own guard stood before each of `qemu-img`'s writes. A script that libvirtd runs as an emulator now tries that guard alone.
A tmpfs over `/dev` was not enough: libvirt reads the table of mounts, and looked for the hidden `/dev/pts`. With no `/dev/shm`, the first host had no head start, and waited 59 s to join.
