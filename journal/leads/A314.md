# A314. A drain once sent no guest

This is a lead, of rank 3. It showed in 1 of 74 runs under libvirt 9.0, beside a build and eleven other stories.

The reproducer of [K774](../bugs/K774.md) began a drain of one guest, with one host that had room. No QEMU appeared there within a minute. The drain's output was not kept, and the next 72 runs, at a load of up to 190, all moved the guest.

Two guesses are older than that fix. A drain has only 2 s to win its own lease, and otherwise exits with 75. And the stories choose a port for the migration that another connection can take first.
