# A621. Small faults in the commands that change disks

These are leads of ranks 3 and 4, each seen once or found by reading. No test shows them, so they are not in [the ledger](../bugs/README.md).

- A `disk add` or `disk remove` of two disks that another host has finished exits with 2 when it is run again.
- Two addresses of one LUN with no WWID are caught only after it has been formatted.
- `tenure maintain` refuses a note of moved disks that has one address twice.
- A host that was off during a replacement cannot repair that disk if it has come back blank.
- A removal's `--vacated` never lapses.
- After Ctrl-C, a command that took over another change still takes its own vote.
- `tenure maintain` writes the table under one kill timer, so 8,192 IDs on slow disks could end every run after the seal.
