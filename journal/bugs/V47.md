# V47. A start waits only 6 s for a reader that has ended on another host

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_so_does_a_writer_on_another_host` in `tests/alone/test_ended_readers.py`
- **Found by:** a test that failed once

## How it showed

`test_an_image_has_many_readers_or_one_writer` failed once. Its writer was refused after 6.7 s, as "shared by" a host whose reader had been destroyed. Another test had stalled a device on that machine for the three minutes around it, which holds up `sync` in every daemon. The share was rightly kept, and 30 s would not have been enough then. But the manual promises 30 s for a holder that has ended. The new test stalls a device in the same way.

## Cause

It is the rest of [V23](V23.md). While a host awaits its ended reader's writes, only its own status says so. Its entry on the disks stays a plain share, so other hosts take it for a reader that runs.

## Fix

A writer that is refused for a reader on another host now watches the lease for the rest of its 30 s, and asks again if those readers go. It only reads the status meanwhile, so it holds up no new reader. To mark the share as ending would have changed the protocol.

## Cost

A start, or a command that overwrites an image, is refused after 30 s and not 6 s if a guest on another host still shares that image.
