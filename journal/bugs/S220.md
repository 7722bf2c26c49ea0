# S220. A guest stays paused at its source if its destination dies in the switch

- **Status:** open
- **Rank:** 3
- **Test:** `test_its_source_resumes_it_if_the_destination_dies_before_it_ran` in `tests/test_libvirt_arrivals.py`
- **Found by:** the fix of [T1028](T1028.md)
- **Known issue:** If a migration's destination dies after it has claimed the leases and before the guest runs there, `virsh migrate` fails and the guest stays paused at its source, with its memory. If `tenure lost` does not show it and it runs nowhere else, plug one of its leases in again, and resume it.

## How it showed

Under libvirt 9.0, on a loaded machine, with the destination killed at a set time after the source stopped the guest. The offers opened after 2 s.

| Killed after | The guest |
| --- | --- |
| 1.6 and 1.9 s | Resumed at its source. |
| 2.0, 2.05 and 2.1 s | Stayed paused at its source. |
| 2.2, 2.4 and 2.8 s | Arrived, and was restarted on a third host. |

The window is longer if the destination's drain is slow. It is as old as handovers.

## Cause

A dead host's claim counts as having taken the offer, since it may have won. The source then closes its offer, and nothing shows any more that the guest has not run elsewhere.

## Left to try

Until [K731](K731.md), a drain booted such a guest, with no proof that it had not run since. It now keeps the paused copy, and names it.

No fix has been built. The destination now lists a guest before it runs, so its will could show that it never did. But the source would have to keep a spent offer until the verdict, or another host could have the guest meanwhile. That changes the rules of handovers, and needs the model first.

Or the destination could list the lease before its claim, with no definition and with the generation that it presents. After its verdict, an item with no receipt would prove that nobody has been granted the lease since, and the source could rescue it. But a will lists only what its host holds, and a guest runs unlisted if its definition takes over 10 s.
