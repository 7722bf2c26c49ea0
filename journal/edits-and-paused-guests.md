# Edited settings, and guests that arrive paused

**A crashed daemon keeps its settings.** A file that was half edited got the host reset at the next crash. Falling
back only when the file does not parse would miss one that parses and names the wrong disks, so a resuming daemon
ignores every edit, and only a reload, which vets it, applies one. The copy is not in the notebook: the settings name
the socket from which the notebook comes. It is not in the state folder, whose disk may be stalled.

**A second migration within one pause is refused.** libvirt keeps the lock state of the first pause, and the hook
has used those generations. The lease could follow if each grant recorded the one that it came from. But QEMU 7.2
aborts in `bdrv_inactivate_recurse` when it sends a guest that has not run since it arrived, so that would save
nothing. The refusal comes before QEMU is asked, and keeps the guest alive.

**A command that succeeded gets no drain check,** even if it left dirty pages whose writes may fail. One would add
2 s to every `tenure run` that writes a log, and one dead array would strand each lease that names no image disk.
