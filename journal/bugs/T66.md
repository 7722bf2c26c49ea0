# T66. With a long `--drain`, no guest can migrate, and one may be stranded

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_handover_outlasts_a_long_drain` in `tests/slow/test_libvirt_long_drains.py`
- **Found by:** tests of the operator's tools

## How it showed

On a healthy cluster with `--drain 30` or 60, a live migration failed. With 27 it failed after the destination had taken the offer, so the guest could not resume.

## Cause

Since [V2](V2.md), both ends wait for a drain check, but the limits of a handover were constants that assumed one of 2 s. The taker also began its check anew if the giver's took over 5 s.

## Fix

Each limit grows with what the cluster's drain has above 2 s. The wait for an offer grows by twice that, as a resume gives half of it to the drain. The daemon adds it, so every user of `Proxy` has it, and a call that lasts 10 s asks for the drain so as not to give up first.

Two pairs of limits are kept in step, as safety rests on them. A taker's check still begins at least 10 s after the last write of a giver that could not drain. A generation that was kept is still not offered before the longest wait of a destination has ended.

## Cost

A guest stands still for one drain in a migration. With a long drain, one that must fail takes longer to. An array whose checks take over 20 s more than `--drain` can still strand a guest: see [V34](V34.md).
