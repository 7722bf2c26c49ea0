# T620. `Proxy` frees a lease while its process's child writes on

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_proxied_guests_lease_lasts_as_long_as_its_own_descendants`, `test_so_is_one_that_cannot_be_marked` in `tests/test_proxies.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A manager took a lease for a guest, which then went to the background, as `qemu -daemonize` does. Another host was granted the lease, and both wrote.

## Cause

The daemon only reads the mark of a process that it holds leases for. Nothing but libvirt's driver gave it one.

## Fix

Before it asks for a lease, `Proxy` gives the process and its descendants a mark, unless it has one of its own.

A manager with no `CAP_SYS_RESOURCE` cannot mark another user's process, and is refused. Only a guest that runs already is adopted all the same, which is [R123](R123.md).

`tenure adopt` then took that mark for a sign of `tenure run`, and called a guest with no lease protected. So such a mark has a width of its own.

## Cost

One walk of `/proc` for each process that had none.
