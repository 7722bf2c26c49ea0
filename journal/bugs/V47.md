# V47. A start waits only 6 s for a reader that has ended on another host

- **Status:** open
- **Rank:** 4
- **Test:** `test_so_does_a_writer_on_another_host` in `tests/alone/test_ended_readers.py`
- **Found by:** a test that failed once
- **Known issue:** If a guest that read an image has just ended, and its host's `sync` takes over 6 s, a writer's start on another host is refused as "shared by" that host. Start it again.

## How it showed

`test_an_image_has_many_readers_or_one_writer` failed once. Its writer was refused after 6.7 s, as "shared by" a host whose reader had been destroyed. Another test had stalled a device on that machine for the three minutes around it, which holds up `sync` in every daemon. The share was rightly kept, and 30 s would not have been enough then. But the manual promises 30 s for a holder that has ended. The new test stalls a device in the same way.

## Cause

It is the rest of [V23](V23.md). While a host awaits its ended reader's writes, only its own status says so. Its entry on the disks stays a plain share, so other hosts take it for a reader that runs.

## Fix

None has been built. Left to try: mark the share's entry as ending, as a writer's is, which changes the protocol. To wait 30 s for every share would be worse: a writer that waits holds up new readers, and so their starts and migrations.

## Cost

None yet.
