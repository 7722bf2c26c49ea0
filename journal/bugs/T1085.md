# T1085. A guest that its watchdog or a panic has stopped is booted elsewhere, if the daemon was away then

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_does_one_that_the_guest_has_caused` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, with `<watchdog action='pause'/>` or `<on_crash>preserve</on_crash>`. The host died 30 s later.

## Cause

With no daemon, a pause makes no offer. The hook's watcher then withdrew the definition only for a suspend or an I/O error.

## Fix

It does so for these two as well, once no dump is under way.

## Cost

A guest that stops so while its image disk is away still comes back, as after an I/O error. The lost array is the likely cause, and another host may reach it.
