# A312. A guest that ends as it arrives stays down if that host cannot start it

- **Status:** open
- **Rank:** 3
- **Test:** `test_one_that_its_destination_cannot_start_again_starts_elsewhere` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of the fix of [K732](K732.md)
- **Known issue:** If a guest ends as a migration brings it, only its destination tries to start it. If that host cannot, save the XML there with `tenure lost LEASE --definition`, run `tenure lost --forget LEASE`, and start it elsewhere.

## How it showed

A destination's QEMU was killed just after it had the leases, and that host refused every start. The guest stayed down, though a third host had room. The drain of 0.5.0 booted it there.

## Cause

The lease stays with that host, which is the proof that the definition is current. Only a verdict makes a lease lost for other hosts.

## What was weighed

To release the lease and boot elsewhere would bring back the guess of [K731](K731.md), which is worse. A live host cannot list a lease as lost unless every grant reads every will again. What is left to try is an offer that another host's `tenure-ha` presents, with the definition.
