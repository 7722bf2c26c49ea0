# J7. After the only disk is restored, an unseen host's ID can be taken without a drain check

- **Status:** open
- **Rank:** 3
- **Test:** `RestoredOnlyDisk.AnUnseenHostsIdIsTakenOnlyOnceItsWritesHaveEnded` in `tools/sim/open_bugs/restored_together_test.cc`
- **Found by:** a tester of K6's fix
- **Known issue:** If the only disk is restored while hosts run, a host that starts just then can take the ID of one that the copy does not show, while a last write of that one can still land on its record. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

The only disk was restored to before a host had joined, and that host never reached it again. Another, which had just started, waited a fence time and took the same ID, up to 1.7 s before the first one's writes must have ended.
That was in 3 of 1,200 random runs. No lease was granted too early in them.

## Cause

When a host is outlasted, each grant waits for a drain check, but a claim of an ID does not. The copy shows that ID as free and drained.
