# R601. The fleet gives way to a takeover that is long over

- **Status:** open
- **Rank:** 4
- **Test:** `FinishedTakeovers.AreNotAnnouncedAgain` in `tools/sim/open_bugs/finished_takeovers_test.cc`; `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** CI
- **Known issue:** On overloaded arrays, other grants can go on giving way for 40 s after a dead host's leases have moved. Let requests wait longer.

## How it showed

`one-away` under `fair` [passed by its draws](../span-before-pulses.md). At `8d9a47cb` its p99 after the trouble was 0.67 s, against a limit of 0.1 s.

## Cause

A lookout announced the takeover of any host that had long been silent, without looking for its verdict. Its reads of the board gave way to that very announcement, so the lookouts kept each other from hearing.
They were still announcing 40 s after the leases had moved. When the arrays recovered, each answer of over 10 ms in the rush cost its host a rest of 3.5 s.

## Fix

This fix was taken out again, as it brought needless resets: see its cost. It is in `f3b66a3f`, and can come back once [O10](O10.md) is fixed.

Once the fence time has passed, a lookout reads the host's notice and the marks first. It announces nothing if the host has its verdict, and the slow disks have drained.

The first try read only the notice, and left all announcements after the verdict to the host that gave it. `FairArrays.LetNoOverloadDelayAFailover` then took 51 s or more, and missed its 55 s on three seeds of six. It now takes 47.4 to 49.7 s on those.

## Cost

A small urgent read after each sample, by each lookout of a host whose verdict is overdue, while a disk is slow.

The idle fleet had also hidden [O10](O10.md) for a while. In `one-away` at 100 hosts and 25 acquires a second, under `fair`, the host that had won all 75 leases was reset in 3 runs of 30, against none of 60 before.
In the one that was traced, its own holders' requests filled its turn for 29 s after a bout of errors. With 240 s of trouble it was 2 of 18, against 1 of 18. No run at 800 hosts had a reset.

The fix also delayed rescues. With it, `MassRestarts.OneHostDiesOnOverloadedArrays` missed its 50 s on 28 seeds of 40, by up to 11 s. Without it, 2 miss ([R911](R911.md)).

A variant looks for the verdict only from 13 s after the fence time. That story then passed on 8 seeds of 8, and `one-away` had a p99 of 9 ms in four runs of four.
It missed this bug's own story by 0.07 s, and its resets at 100 hosts were not counted. It is not in the product.
