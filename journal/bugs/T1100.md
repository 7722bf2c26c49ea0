# T1100. After `vgextend`, its host cannot leave while another uses another part of one of the group's LUNs

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_adder_awaits_no_host_that_shares_a_lun_but_has_no_volume` in `tests/test_lvm_luns.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

Under real LVM, the group was on one partition of a LUN, and another host held the other partition. After `vgextend` and `vgchange --lock-stop`, `tenure leave` was refused for as long as that holder lived.

## Cause

[R540](R540.md)'s fix took every sharer of a LUN for a host with volumes, and waited for it to share the new LUN.

## Fix

If some host has not followed after 10 s, the adder lists every lease, and waits only for those that have a volume of the group.
The group's membership would not tell, as such a host has usually started the group. Nor would a new lease for hosts with volumes, which release 0.4.0 does not take.

## Cost

Such a stop takes 10 s. For as long as a host with volumes lags, the adder lists every lease twice a minute.
