# Keeping a guest's definition fresh

A host that restarts a guest from an old definition boots an old image: the base of a snapshot, or the source of a copy. libvirt has no hook for such changes, and its lock driver hears of only some.

| Where to mark a change | Against |
| --- | --- |
| In the lock driver's acquire | It is not called at a pivot, which is when a copy takes effect. |
| When libvirtd saves its status | QEMU has acted by then. |
| At each command to QEMU's monitor | It needs libvirt's private structures, and would wait for the disks with the guest locked. |
| In front of libvirt's public calls. Chosen. | The list must be checked for each new release of libvirt, as the other guards are. |

Some changes outlast their calls: an unplug, a pull, a commit, and a pivot that does not wait. So the end of a call publishes nothing itself. It leaves a process that waits until libvirtd's status has settled.

That process gets the XML from `virsh`, and not from the status file, which has addresses and paths that hold only on this host. It must not keep calls waiting meanwhile, since they would use up the threads that `virsh` needs.
So it counts the calls, lets them in, and publishes only if the count is the same once it has shut them out again.

If libvirtd dies between QEMU's snapshot and saving its status, the next libvirtd has the old definition. Publishing after every reconnection would bring that to the disks. So a call that never ended keeps the mark until QEMU exits.

A guest is not restarted if its destination dies in the moment between the switch and the publishing. Sending the definition ahead would need a will that lists a lease which its host does not hold yet.
