# G11. The black-box check can crash a daemon before its client has connected

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_host_that_is_slow_to_take_its_leases_holds_back_every_crash` in `tests/test_blackbox_restarts.py`
- **Found by:** tests of the core

## How it showed

On a busy machine, three runs reported `no-orphans` as broken, with no answer to a client that was to inherit a lease.

## Cause

Each host's part of the drill starts heirs on the next host, and crashes its own daemon 0.9 s or more later. The parts were up to 2.7 s apart, so an heir could start while its daemon was dead, and not connect.

## Fix

The parts wait for each other before they start their heirs. The faults, limits and checks are the same.

## Cost

If one host is seconds late, another's holder may have ended before its crash. A client that takes 0.9 s to connect still fails the check.
