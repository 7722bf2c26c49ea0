# T104. Ended holders' ledgers pile up while mounts overlap

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_mount_keeps_no_ledger_that_no_lease_needs` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of D34's fix

## How it showed

Two volumes were mounted in turn while short jobs ran. After 40 s there were 307 ledgers, and a job took up to 1.9 s.

## Cause

A ledger stayed while any newer file system did, and the sweep listed the host's mounts for each, every second.

## Fix

The sweep no longer looks at mounts. It gets only cgroups whose holder has no lease left, and since T100 no other lease's wait reads
their ledgers.

## Cost

None.
