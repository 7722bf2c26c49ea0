# R424. The end of an old, paused copy of a guest takes that guest off the list

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_old_copy_of_a_guest_has_no_say_over_its_rescue` in `tests/test_rescues.py`
- **Found by:** a tester of guests, who wrote none of the code, by reading

## How it showed

In its test. A host kept a paused copy of a guest that had moved on and been lost. It won that guest's rescue, and the old copy was then destroyed. The rescue was settled with no definition, and nobody started the guest.

## Cause

The hook and the guard changed the definition of whichever grant the host had. A command on the old copy, or a restart of libvirtd, could do the same.

## Fix

They first ask for the open rescues. They leave one alone that no process has, unless their own QEMU was started for it.

## Cost

One more call to the daemon, which reads no disk, before each change of a definition. [R820](R820.md)'s fix has since moved the check into the daemon.
