# S800. A drain whose destination's libvirtd is killed can leave the guest down

This is a lead, of rank 4. `test_an_interrupted_drain_leaves_the_guest_running_once` showed it in one run of seven, with that libvirtd killed just after it had taken the leases.
The drain named the guest, and kept its paused copy.

## How it showed

Under libvirt 12.9, on a busy machine, the ended QEMU's image stayed `ending` at the destination for over 60 s. Both of the drain's boots were refused. The guest never ran twice.

## Cause

It is not known. The test now prints that host's status, which says what the lease waits for.

## Left to try

Repeat that case under load until it shows again.
