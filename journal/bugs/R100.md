# R100. A service that writes for a holder outlasts its lease

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_service_that_writes_for_the_holder_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A process that writes for a holder without descending from it, such as a service, keeps the lease only if that names an image which it has open, it began or opened that after the grant, and no other client is in its session. Let it take the lease itself, or hand it the socket.

## How it showed

A holder asked a service to write, and ended. Another host was granted the lease while the service wrote on.

## Cause

The service does not descend from the holder, and has nothing of it.

## Fix

`tenure run` refuses the commands that it knows to hand work to a service. A lease that names its image now also stays while a process that is younger than the grant has that open for writing:
`test_a_services_worker_keeps_the_image` in `tests/test_image_writers.py`.

A daemon was built that counts older processes too. `test_no_older_process_reader_or_waiter_does` then failed: one that only keeps the image open kept the lease for good. So that was dropped.

Another walked `/proc` at each grant, to note who had the image open already, and counted the other older processes. That caught the service. But a grant took 175 ms in the place of 15, and any user could slow the walk, so it needed a limit.
Under load it passed that limit of 2 s, and then counted none. It also caused [T920](T920.md) and [T921](T921.md). So it was undone.

The daemon now has fanotify report the image's opens from the grant on, and counts those processes too: `test_and_an_older_service_that_opens_it_when_asked`. A deputy follows the path, so a hung file server holds up no restart. One group serves all
images, since root may have only 128. Its marks stay until no image is watched: removing one takes a path, or a descriptor that would keep its mount busy. [R160](R160.md) is what the record misses.

For a lease that is only a name, and for a service that opens the image after its holder's end, no rule can work. A holder that has asked a service to write looks just like one that has asked it the time.

## Why the rest may be forced

The brief's leases guard resources that Tenure need not know, such as a leader's work, and a dead holder's lease must move. Two holders can each send a service one message and die, and only one has asked for a write. A daemon that frees the other's lease frees this one too.
That does not cover a lease that names its image. There the misses come from rules that spare waiters and idle processes.

## Cost

One walk of `/proc` at the end of an image's lease, unless a program with no children has released it plainly or the device mapper shows the image closed.
Three system calls by a deputy before the answer to a grant of an image, which waits 2 s at most for them.
