# T1028. A guest whose destination dies just as it arrives is not restarted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_whose_destination_dies_as_it_arrives_is_lost_there` in `tests/test_libvirt_arrivals.py`; `test_even_if_its_destination_dies_as_soon_as_it_runs` in `tests/libvirt/comeback_stories.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, in 4 of 4 runs that aimed at that moment. In three, the guest's lease was not listed at all.

## Cause

The source lists the guest only until its offer is taken. The destination listed it a moment after its grant, and had its definition only after the hook's `virsh dumpxml`. By then the guest ran, and the source had ended its QEMU.

## Fix

The destination lists the guest, with its own definition, before it lets it run or writes the source's receipt. So a guest that has left its source is always listed. [The decision](../arrivals.md) has the options.

If the destination dies before that, in the switch itself, the migration fails and the guest is still at its source, paused and with its memory. It is not lost, but it needs an operator to resume it, as it did. That is [S220](S220.md).

## Cost

The guest stands still for two more versions of the destination's will: see the decision.
