# R100. A service that writes for a holder outlasts its lease

- **Status:** no fix possible
- **Rank:** 1
- **Test:** `test_a_service_that_writes_for_the_holder_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A process that writes for a holder without descending from it, such as a service, keeps the lease only while it has the lease's image open. It does not under a bare name or a network disk, nor if it opens a file or an unprotected device after the lease has ended. Let it take the lease itself, or hand it the socket.

## How it showed

A holder asked a service to write, and ended. Another host was granted the lease while the service wrote on.

## Cause

The service does not descend from the holder, and has nothing of it.

## Fix

`tenure run` refuses the commands that it knows to hand work to a service. A lease that names a file or a device [stays while anything has that open for writing](../image-writers.md): `test_a_services_worker_keeps_the_image` in `tests/test_image_writers.py`.

Two rules that spared older processes came first. A walk of `/proc` at each grant took 175 ms in the place of 15, and caused [T920](T920.md) and [T921](T921.md). A record of opens by fanotify left [R160](R160.md) and [K617](K617.md).

## Two runs that no host can tell apart

A holder sends a service one message, and is killed. The service does nothing for longer than any wait that the host could choose, since a dead holder's lease must move.

| The lease is | In run 1, the message | In run 2 | What the host sees in both |
| --- | --- | --- | --- |
| A bare name | Asks for a write to what the name stands for | Asks the time | Bytes on a socket. Nothing says what the name stands for. |
| A network disk | Asks for a write to that disk | Asks for a write to another disk of its server | The same, and later a connection to that server, which may be encrypted |
| A file, or a device that is not protected | Asks the service to open it and write | Asks the time | The same, and nobody has the image open |

Run 2 must free the lease, so run 1 does too. The late open could be refused only by refusing every writer that has no lease on the image, on every host and from its boot. That is what a protected device does.
Linux has no such flag for a file on NFS, and a program may rightly write either under a bare name.

A script that calls `virsh start` is such a holder. Nothing shows who asked libvirtd for a guest, so its keeper can only guess, and SIGKILL of the keeper ends that.

## Checked

A language model that wrote neither the code nor the argument checked it. It holds however long the host waits, as the service can always wait longer. The third row is forced only because the device is not protected, which the operator can change.

## Cost

See [the journal](../image-writers.md).
