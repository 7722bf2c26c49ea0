# K107. A repair waits for its own host, if that is cut off or frozen

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_repairs_its_disks_in_time` in `tests/slow/test_full_soaks.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** If the host that runs `tenure disk repair` is cut off or frozen, no other takes the repair over until it is back or dead. A repair can then take 75 s, and hosts that lose a second disk meanwhile are reset. Run it on a healthy host.

## How it showed

In [the soak's results](../results/soak.md), a repaired disk took 96.5 s to catch up, and busy daemons grew from 6 to 16 MiB. [N8](N8.md) admits only 1 MiB an hour.

## Cause

[R931](R931.md) traces one cause of both: every host read the whole front of the disks, and kept those buffers while it waited.

## Fix

That cause is fixed, and memory is now [N8](N8.md)'s alone. Two of six repairs in [the next full soaks](../results/soak.md#at-66bfd809-on-two-seeds) were still late. Both times the host that ran the command was struck:

| Repair | What took the time |
| --- | --- |
| 65.7 s | The disk had its label after 35 s, for 14 of which every array was slow. The host's daemon was then frozen for 29.6 s, so the command returned late. |
| 74.3 s | A first try, beside a slow array, waited for a host that had just died, and was refused. During the second, with `--vacated`, the host was cut off for 29 s. Four others lost a second disk meanwhile. |

A repair holds a lease, which its host keeps through any outage that it rides out. Only a repair that any host can finish would end that, and none was built.

## Cost

None so far.
