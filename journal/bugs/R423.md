# R423. A revert lets its guest's leases go between the old QEMU and the new

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_revert_keeps_the_leases_between_its_two_qemus`, `test_and_frees_them_if_no_second_comes`, `test_it_is_refused_while_a_program_here_shares_what_it_would_write` in `tests/test_libvirt_writes.py`
- **Found by:** a reader who compared the journal and the manual with the ledger, as part of [K115](K115.md)

## How it showed

By reading, and then in its test.

## Cause

libvirt kills one QEMU and starts another. A lease ends with its process, and the second asks as any start does. Status shows a host's readers as one, so only other guests among them can be found.

## Fix

For as long as a revert's guard runs, the daemon keeps each of its exclusive leases that a process gives up. It drains it, offers it and takes it back, and passes that grant on as it does a rescue. No cordon refuses the taker.
The guard first takes what the guest lacks, and turns the shares of what it will write into exclusive leases. So a refusal comes while the guest still runs. An image that becomes a base is kept from other guests by its gate, as in a snapshot.

## Cost

One more ballot for each lease. A base stays exclusive if libvirt then refuses the revert. [R445](R445.md), [T960](T960.md), [T961](T961.md) and [T964](T964.md) were found after this fix.
